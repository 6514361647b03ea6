// Gives both libraries one interface, so that they run the same test. Each has its default settings.

import { MedplumClient, OperationOutcomeError } from "@medplum/core";
import type { Bundle, CapabilityStatement, ExtractResource, OperationOutcome, Resource, ResourceType } from "@medplum/fhirtypes";
import { Client } from "fhir-kit-client";

export interface Library {
  readCapabilities(): Promise<CapabilityStatement>;
  readReference(reference: string): Promise<Resource>;
  /** Follows the links to further pages. */
  searchResources<T extends ResourceType>(resourceType: T, parameters: Record<string, string>): Promise<ExtractResource<T>[]>;
  createResource<T extends Resource>(resource: T, ifNoneExist?: string): Promise<T>;
  updateResource<T extends Resource>(resource: T): Promise<T>;
  getOutcome(error: unknown): OperationOutcome | undefined;
}

function connectFhirKit(gatewayUrl: string, token: string): Library {
  const client = new Client({ baseUrl: `${gatewayUrl}/fhir`, bearerToken: token });
  const convertResult = <T>(result: Promise<unknown> | undefined): Promise<T> => result as Promise<T>;
  return {
    readCapabilities: () => convertResult(client.capabilityStatement()),
    readReference: (reference) => convertResult(client.resolve({ reference })),
    async searchResources<T extends ResourceType>(resourceType: T, searchParams: Record<string, string>) {
      type Page = Bundle<ExtractResource<T>> | undefined;
      const resources: ExtractResource<T>[] = [];
      let page = await convertResult<Page>(client.search({ resourceType, searchParams }));
      while (page) {
        resources.push(...(page.entry ?? []).map((entry) => entry.resource!));
        page = await convertResult<Page>(client.nextPage({ bundle: { ...page, link: page.link ?? [] } }));
      }
      return resources;
    },
    createResource(resource, ifNoneExist) {
      const options = ifNoneExist ? { headers: { "If-None-Exist": ifNoneExist } } : undefined;
      return convertResult(client.create({ resourceType: resource.resourceType, body: { ...resource }, options }));
    },
    updateResource: (resource) =>
      convertResult(client.update({ resourceType: resource.resourceType, id: resource.id, body: { ...resource } })),
    getOutcome: (error) => (error as { response?: { data: OperationOutcome } }).response?.data,
  };
}

function connectMedplum(gatewayUrl: string, token: string): Library {
  const client = new MedplumClient({ baseUrl: gatewayUrl, fhirUrlPath: "fhir", accessToken: token });
  return {
    readCapabilities: () => client.get(client.fhirUrl("metadata")),
    readReference: (reference) => client.readReference({ reference }),
    async searchResources(resourceType, parameters) {
      const pages = await Array.fromAsync(client.searchResourcePages(resourceType, parameters));
      return pages.flatMap((page) => [...page]);
    },
    createResource: (resource, ifNoneExist) =>
      ifNoneExist ? client.createResourceIfNoneExist(resource, ifNoneExist) : client.createResource(resource),
    updateResource: (resource) => client.updateResource(resource),
    getOutcome: (error) => (error instanceof OperationOutcomeError ? error.outcome : undefined),
  };
}

export const libraries: Record<string, (gatewayUrl: string, token: string) => Library> = {
  "fhir-kit-client": connectFhirKit,
  medplum: connectMedplum,
};

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import type { AllergyIntolerance, Bundle, MedicationRequest, Resource } from "@medplum/fhirtypes";
import { Cluster, type CommandResult, waitUntil } from "./cluster.ts";
import { type Library, libraries } from "./libraries.ts";
import { FailingProxy } from "./proxy.ts";

const cluster = new Cluster();
const forgerIds = ["s1", "s2"];
const forgedList = JSON.stringify({ resourceType: "Bundle", type: "collection" }); // "no allergies"

function newAllergy(patientId: string, substance: string): AllergyIntolerance {
  return {
    resourceType: "AllergyIntolerance",
    patient: { reference: `Patient/${patientId}` },
    code: { coding: [{ system: "https://codes.example", code: substance }], text: substance },
  };
}

function newPrescription(patientId: string, id: string): MedicationRequest {
  return {
    resourceType: "MedicationRequest",
    id,
    status: "active",
    intent: "order",
    subject: { reference: `Patient/${patientId}` },
    medicationReference: { reference: `Medication/${id}` },
    reasonReference: [{ reference: "Condition/1" }],
  };
}

/** Imports a complete export of the source that has only this patient. day orders the exports. */
function importChart(patientId: string, day: number, ...moreResources: Resource[]): CommandResult {
  const resources: Resource[] = [
    { resourceType: "Patient", id: patientId, name: [{ family: "Synthetic", given: [patientId] }], birthDate: "1961-04-12" },
    { resourceType: "Condition", id: "1", subject: { reference: `Patient/${patientId}` }, code: { text: "thrombosis" } },
    { resourceType: "Medication", id: "1", code: { text: "warfarin" } },
    { resourceType: "Medication", id: "2", code: { text: "apixaban" } },
    { ...newAllergy(patientId, "penicillin"), id: "1" },
    newPrescription(patientId, "1"),
    ...moreResources,
  ];
  const path = join(cluster.directory, `${patientId}-${day}.ndjson`);
  writeFileSync(path, resources.map((resource) => `${JSON.stringify(resource)}\n`).join(""));
  const flags = ["--source", patientId, "--shared-patient-ids", "--complete", "--empty-type", "Immunization", "--max-removals", "10"];
  return cluster.runCommand("client", "import", ...flags, "--exported-at", `2026-01-0${day}T02:00:00Z`, path);
}

function requireSuccess(result: CommandResult): string {
  assert.equal(result.exitCode, 0, result.stdout + result.stderr);
  return result.stdout;
}

/** Reads a list with the command, and so without the FHIR API. */
function readStoredList<T extends Resource>(patientId: string, resourceType: T["resourceType"]): T[] {
  const bundle: Bundle<T> = JSON.parse(requireSuccess(cluster.runCommand("client", "get", `Patient/${patientId}/${resourceType}`)));
  return (bundle.entry ?? []).map((entry) => entry.resource!).filter((resource) => resource.resourceType === resourceType);
}

function listSubstances(allergies: AllergyIntolerance[]): (string | undefined)[] {
  return allergies.map((allergy) => allergy.code?.text).sort();
}

async function requireError(library: Library, call: PromiseLike<unknown>, expectedCode: string): Promise<void> {
  await assert.rejects(Promise.resolve(call), (error: unknown) => {
    assert.equal(library.getOutcome(error)?.issue[0].details?.coding?.[0].code, expectedCode, String(error));
    return true;
  });
}

/** Repeats a call after a 502, as an application must if its library does not. */
async function repeatAfterBadGateway<T>(call: () => Promise<T>): Promise<T> {
  try {
    return await call();
  } catch (error) {
    assert.equal((error as { response?: { status: number } }).response?.status, 502, String(error));
    return call();
  }
}

function readDefaultToken(): string {
  return readFileSync(cluster.getPath("gateway.token"), "utf8").trim();
}

/** Reports whether the gateway has proof that each forger has lied to it. */
async function hasForgeryEvidence(): Promise<boolean> {
  const address = /^monitor_listen = .(.*).$/m.exec(readFileSync(cluster.getPath("gateway.toml"), "utf8"))?.[1];
  const metrics = await (await fetch(`http://${address}/metrics`)).text();
  return forgerIds.every((id) => new RegExp(`^maskstore_client_forgery_evidence_total\\{.*server="${id}".*\\} [1-9]`, "m").test(metrics));
}

async function getStatus(path: string, token: string): Promise<number> {
  return (await fetch(cluster.gatewayUrl + path, { method: "HEAD", headers: { Authorization: `Bearer ${token}` } })).status;
}

before(async () => {
  await cluster.start();
  await Promise.all(forgerIds.map((id) => cluster.replaceWithForger(id, forgedList)));
  await waitUntil("both forgers have lied to the gateway", async () => {
    await getStatus("/fhir/Patient/nobody", readDefaultToken());
    return hasForgeryEvidence();
  });
});

after(() => cluster.stop());

// Each library has a source and a patient of its own name.
for (const [patient, connect] of Object.entries(libraries)) {
  describe(patient, () => {
    let library: Library;

    before(() => {
      requireSuccess(importChart(patient, 1));
      library = connect(cluster.gatewayUrl, readDefaultToken());
    });

    test("opens an imported chart", async () => {
      assert.equal((await library.readCapabilities()).fhirVersion, "4.0.1");
      assert.partialDeepStrictEqual(await library.readReference(`Patient/${patient}`), { id: patient, birthDate: "1961-04-12" });
      assert.deepEqual(listSubstances(await library.searchResources("AllergyIntolerance", { patient })), ["penicillin"]);
      assert.deepEqual(await library.searchResources("Immunization", { patient }), []);
      const [prescription] = await library.searchResources("MedicationRequest", { patient, status: "active" });
      const medication = await library.readReference(prescription.medicationReference!.reference!);
      assert.partialDeepStrictEqual(medication, { code: { text: "warfarin" } });
      const reason = await library.readReference(prescription.reasonReference![0].reference!);
      assert.partialDeepStrictEqual(reason, { code: { text: "thrombosis" } });
    });

    test("adds allergies, and adds none twice with If-None-Exist", async () => {
      await library.createResource(newAllergy(patient, "shellfish"));
      const addPeanut = (): Promise<AllergyIntolerance> =>
        library.createResource(newAllergy(patient, "peanut"), `patient=${patient}&code=https://codes.example|peanut`);
      const copies = await Promise.all([addPeanut(), addPeanut(), addPeanut()]);
      assert.equal(new Set(copies.map((allergy) => allergy.id)).size, 1);
      const allergies = await library.searchResources("AllergyIntolerance", { patient, _count: "2" });
      assert.deepEqual(listSubstances(allergies), ["peanut", "penicillin", "shellfish"]);
    });

    test("stops a prescription, and a repetition changes nothing", async () => {
      const [active] = await library.searchResources("MedicationRequest", { patient, status: "active" });
      const stopped = await library.updateResource({ ...active, status: "stopped" });
      const repeated = await library.updateResource({ ...active, status: "stopped" });
      assert.notEqual(stopped.meta?.versionId, active.meta?.versionId);
      assert.deepEqual(repeated.meta, stopped.meta);
      await requireError(library, library.updateResource({ ...active, priority: "urgent" }), "precondition_failed");
      assert.deepEqual(await library.searchResources("MedicationRequest", { patient, status: "active" }), []);
    });

    test("the stored chart has both edits, and a later import keeps them", async () => {
      const listStatuses = (): string[] => readStoredList<MedicationRequest>(patient, "MedicationRequest").map(({ status }) => status);
      assert.deepEqual(listSubstances(readStoredList(patient, "AllergyIntolerance")), ["peanut", "penicillin", "shellfish"]);
      assert.deepEqual(listStatuses(), ["stopped"]);

      requireSuccess(importChart(patient, 2, { ...newAllergy(patient, "latex"), id: "2" }, newPrescription(patient, "2")));
      const expected = ["latex", "peanut", "penicillin", "shellfish"];
      assert.deepEqual(listSubstances(readStoredList(patient, "AllergyIntolerance")), expected);
      assert.deepEqual(listSubstances(await library.searchResources("AllergyIntolerance", { patient })), expected);
      assert.deepEqual(listStatuses(), ["stopped", "active"]);
    });

    test("gets an OperationOutcome for each refusal", async () => {
      await requireError(library, library.searchResources("AllergyIntolerance", { patient: "nobody" }), "unknown_patient");
      await requireError(library, library.createResource(newAllergy("nobody", "peanut")), "unknown_patient");
      await requireError(library, library.searchResources("Patient", { name: "Synthetic" }), "not_supported");
      const allergy = newAllergy(patient, "egg");
      await requireError(library, library.createResource({ ...allergy, recordedDate: "yesterday" }), "invalid_resource");
      await requireError(library, library.createResource({ ...allergy, note: [{ text: "x".repeat(262_144) }] }), "value_too_large");
      assert.equal(readStoredList(patient, "AllergyIntolerance").length, 4);
    });

    test("stays within the scope of a pharmacy's token", async () => {
      const rule = "read:Patient/*/MedicationRequest";
      const token = requireSuccess(cluster.runCommand("gateway", "token", "add", patient, "--allow", rule)).trim();
      await waitUntil("the gateway has the token", async () => (await getStatus("/fhir/metadata", token)) === 200);
      const pharmacy = connect(cluster.gatewayUrl, token);
      const [prescription] = await pharmacy.searchResources("MedicationRequest", { patient, status: "active" });
      const medication = await pharmacy.readReference(prescription.medicationReference!.reference!);
      assert.partialDeepStrictEqual(medication, { code: { text: "apixaban" } });
      await requireError(pharmacy, pharmacy.updateResource({ ...prescription, status: "stopped" }), "forbidden");
      await requireError(pharmacy, pharmacy.searchResources("AllergyIntolerance", { patient }), "forbidden");
    });

    test("a renewed prescription keeps its drug after the source has removed the original", async () => {
      const [original] = await library.searchResources("MedicationRequest", { patient, status: "active" });
      const copy = { ...original, id: undefined, meta: undefined };
      await requireError(library, library.createResource(copy), "invalid_resource");
      const drug = await library.readReference(original.medicationReference!.reference!);
      const renewal = await library.createResource({
        ...copy,
        contained: [{ ...drug, id: "drug", meta: undefined }],
        medicationReference: { reference: "#drug" },
      });
      requireSuccess(importChart(patient, 3));
      const active = await library.searchResources("MedicationRequest", { patient, status: "active" });
      assert.deepEqual(active.map(({ id }) => id), [renewal.id]);
      assert.partialDeepStrictEqual(active[0], {
        contained: [{ id: "drug", code: { text: "apixaban" } }],
        medicationReference: { reference: "#drug" },
      });
    });

    // 0.6 user-12
    test("each edit takes effect once although a proxy turns its response into 502", async (context) => {
      const proxy = new FailingProxy(cluster.gatewayUrl);
      await proxy.start();
      context.after(() => proxy.stop());
      const proxied = connect(proxy.url, readDefaultToken());
      const order = { ...newPrescription(patient, "ignored"), medicationReference: undefined, medicationCodeableConcept: { text: "morphine" } };
      const created = await repeatAfterBadGateway(() => proxied.createResource<MedicationRequest>(order));
      const held = await repeatAfterBadGateway(() => proxied.updateResource<MedicationRequest>({ ...created, status: "on-hold" }));
      const noted = await repeatAfterBadGateway(() => proxied.updateResource({ ...held, note: [{ text: "reviewed" }] }));
      assert.equal(proxy.writeCount, 6);
      const orders = await library.searchResources("MedicationRequest", { patient });
      assert.deepEqual(orders.filter((candidate) => candidate.medicationCodeableConcept?.text === "morphine"), [noted]);
      assert.partialDeepStrictEqual(noted, { id: created.id, status: "on-hold", note: [{ text: "reviewed" }] });
    });

    test("an incomplete list accepts an allergy, and stays an error", async () => {
      const redacted = { ...newAllergy(patient, "unknown"), id: "3", meta: { security: [{ code: "REDACTED" }] } };
      assert.equal(importChart(patient, 4, redacted).exitCode, 6);
      await library.createResource(newAllergy(patient, "egg"));
      await requireError(library, library.searchResources("AllergyIntolerance", { patient }), "incomplete_list");
    });
  });
}

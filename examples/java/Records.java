import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;

/**
 * Edits, reads and deletes an allergy list through the gateway. Needs Java 11 or later.
 *
 * <p>Usage: java Records.java GATEWAY_URL TOKEN_FILE
 */
public final class Records {
  private static final Duration TIMEOUT = Duration.ofSeconds(15); // longer than the gateway's own

  /** A record's value, and the ETag of its version. */
  static final class StoredValue {
    final byte[] bytes;
    final String eTag;

    StoredValue(byte[] bytes, String eTag) {
      this.bytes = bytes;
      this.eTag = eTag;
    }
  }

  private final HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  private final String gatewayUrl;
  private final String token;

  Records(String gatewayUrl, String token) {
    this.gatewayUrl = gatewayUrl;
    this.token = token;
  }

  /** Returns the value, or empty if the record does not exist. An outage throws. */
  Optional<StoredValue> getRecord(String key) throws IOException, InterruptedException {
    HttpResponse<byte[]> response = sendRequest(newRequest(key).GET());
    // The code distinguishes the gateway's 404 from that of another server at a wrong URL.
    if (response.statusCode() == 404 && new String(response.body(), UTF_8).contains("\"code\":\"not_found\"")) {
      return Optional.empty();
    }
    if (response.statusCode() == 200 && response.headers().firstValue("Maskstore-Writer").isEmpty()) {
      throw new IOException("status 200 without Maskstore-Writer, expected a response of the gateway");
    }
    return Optional.of(new StoredValue(requireStatus(response, 200), response.headers().firstValue("ETag").orElseThrow()));
  }

  /** Does nothing if the record exists. */
  void createRecord(String key, String value) throws IOException, InterruptedException {
    HttpResponse<byte[]> response =
        sendRequest(newWrite(key).header("If-None-Match", "*").PUT(BodyPublishers.ofString(value)));
    if (response.statusCode() != 412) {
      requireStatus(response, 204);
    }
  }

  /**
   * Applies a JSON Patch, and keeps whatever other writers change at the same time. After status
   * 504 the patch may still take effect.
   */
  void patchRecord(String key, String patch) throws IOException, InterruptedException {
    HttpRequest.Builder request = newWrite(key).header("Content-Type", "application/json-patch+json");
    requireStatus(sendRequest(request.method("PATCH", BodyPublishers.ofString(patch))), 204);
  }

  void deleteRecord(String key, String expectedETag) throws IOException, InterruptedException {
    requireStatus(sendRequest(newWrite(key).header("If-Match", expectedETag).DELETE()), 204);
  }

  /** Adds a request ID, by which the gateway notices that a proxy has repeated the write. */
  private HttpRequest.Builder newWrite(String key) {
    return newRequest(key).header("Idempotency-Key", UUID.randomUUID().toString());
  }

  private HttpRequest.Builder newRequest(String key) {
    // URLEncoder writes a space as "+", which in a path is a literal plus sign.
    String encodedKey = URLEncoder.encode(key, UTF_8).replace("+", "%20");
    return HttpRequest.newBuilder(URI.create(gatewayUrl + "/v1/records/" + encodedKey))
        .header("Authorization", "Bearer " + token)
        // By this header, the gateway notices that a proxy has changed the path.
        .header("Maskstore-Key", encodedKey)
        .timeout(TIMEOUT);
  }

  private HttpResponse<byte[]> sendRequest(HttpRequest.Builder request) throws IOException, InterruptedException {
    return client.send(request.build(), BodyHandlers.ofByteArray());
  }

  private static byte[] requireStatus(HttpResponse<byte[]> response, int expectedStatus) throws IOException {
    if (response.statusCode() != expectedStatus) {
      throw new IOException("status " + response.statusCode() + ": " + new String(response.body(), UTF_8));
    }
    return response.body();
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length != 2) {
      System.err.println("usage: java Records.java GATEWAY_URL TOKEN_FILE");
      System.exit(2);
    }
    Records records = new Records(arguments[0], Files.readString(Path.of(arguments[1])).strip());
    String key = "Patient/1042/AllergyIntolerance";
    records.createRecord(key, "{\"allergies\":[]}");
    records.patchRecord(key, "[{\"op\":\"add\",\"path\":\"/allergies/-\",\"value\":\"penicillin\"}]");
    StoredValue allergies = records.getRecord(key).orElseThrow();
    System.out.println(new String(allergies.bytes, UTF_8));
    records.deleteRecord(key, allergies.eTag);
    System.out.println("after delete: " + records.getRecord(key));
  }
}

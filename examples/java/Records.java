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
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/**
 * Edits, reads and deletes an allergy list through the gateway. Needs Java 11 or later.
 *
 * <p>Usage: java Records.java GATEWAY_URL TOKEN_FILE
 */
public final class Records {
  private static final Duration TIMEOUT = Duration.ofSeconds(15); // longer than the gateway's own
  private static final int MAX_ATTEMPT_COUNT = 20;
  private static final long BACKOFF_STEP_MILLIS = 50;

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
    // The content type distinguishes the gateway's 404 from that of another server at a wrong URL.
    String contentType = response.headers().firstValue("Content-Type").orElse("");
    if (response.statusCode() == 404 && contentType.equals("application/problem+json")) {
      return Optional.empty();
    }
    return Optional.of(new StoredValue(requireStatus(response, 200), response.headers().firstValue("ETag").orElseThrow()));
  }

  /**
   * Stores the result of change. If another writer intervenes, calls change again with the newer
   * value. After status 504 the write may still take effect.
   */
  void updateRecord(String key, Function<Optional<byte[]>, byte[]> change) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      Optional<StoredValue> current = getRecord(key);
      HttpRequest.Builder request =
          current.isPresent()
              ? newRequest(key).header("If-Match", current.get().eTag)
              : newRequest(key).header("If-None-Match", "*");
      byte[] next = change.apply(current.map(value -> value.bytes));
      HttpResponse<byte[]> response = sendRequest(request.PUT(BodyPublishers.ofByteArray(next)));
      if (response.statusCode() != 412 || attempt == MAX_ATTEMPT_COUNT) {
        requireStatus(response, 204);
        return;
      }
      Thread.sleep(ThreadLocalRandom.current().nextLong(attempt * BACKOFF_STEP_MILLIS));
    }
  }

  void deleteRecord(String key, String expectedETag) throws IOException, InterruptedException {
    requireStatus(sendRequest(newRequest(key).header("If-Match", expectedETag).DELETE()), 204);
  }

  private HttpRequest.Builder newRequest(String key) {
    // URLEncoder writes a space as "+", which in a path is a literal plus sign.
    String encodedKey = URLEncoder.encode(key, UTF_8).replace("+", "%20");
    return HttpRequest.newBuilder(URI.create(gatewayUrl + "/v1/records/" + encodedKey))
        .header("Authorization", "Bearer " + token)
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
    for (String allergy : new String[] {"penicillin", "latex"}) {
      records.updateRecord(key, list -> (new String(list.orElse(new byte[0]), UTF_8) + allergy + "\n").getBytes(UTF_8));
    }
    StoredValue allergies = records.getRecord(key).orElseThrow();
    System.out.print(new String(allergies.bytes, UTF_8));
    records.deleteRecord(key, allergies.eTag);
    System.out.println("after delete: " + records.getRecord(key));
  }
}

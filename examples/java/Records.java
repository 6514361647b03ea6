import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * Writes, reads and deletes an allergy list through the gateway. Needs Java 11 or later.
 *
 * <p>Usage: java Records.java GATEWAY_URL TOKEN_FILE
 */
public final class Records {
  private static final Duration TIMEOUT = Duration.ofSeconds(15); // longer than the gateway's own

  private final HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  private final String gatewayUrl;
  private final String token;

  Records(String gatewayUrl, String token) {
    this.gatewayUrl = gatewayUrl;
    this.token = token;
  }

  /** Returns the value, or empty if the record does not exist. An outage throws. */
  Optional<byte[]> getRecord(String key) throws IOException, InterruptedException {
    HttpResponse<byte[]> response = sendRequest("GET", key, BodyPublishers.noBody());
    // The content type distinguishes the gateway's 404 from that of another server at a wrong URL.
    String contentType = response.headers().firstValue("Content-Type").orElse("");
    if (response.statusCode() == 404 && contentType.equals("application/problem+json")) {
      return Optional.empty();
    }
    return Optional.of(requireStatus(response, 200));
  }

  /** Stores the value. After status 504 the write may still take effect. */
  void putRecord(String key, byte[] value) throws IOException, InterruptedException {
    requireStatus(sendRequest("PUT", key, BodyPublishers.ofByteArray(value)), 204);
  }

  void deleteRecord(String key) throws IOException, InterruptedException {
    requireStatus(sendRequest("DELETE", key, BodyPublishers.noBody()), 204);
  }

  private HttpResponse<byte[]> sendRequest(String method, String key, BodyPublisher body)
      throws IOException, InterruptedException {
    // URLEncoder writes a space as "+", which in a path is a literal plus sign.
    String encodedKey = URLEncoder.encode(key, UTF_8).replace("+", "%20");
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(gatewayUrl + "/v1/records/" + encodedKey))
            .header("Authorization", "Bearer " + token)
            .timeout(TIMEOUT)
            .method(method, body)
            .build();
    return client.send(request, BodyHandlers.ofByteArray());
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
    records.putRecord(key, "{\"allergies\":[\"penicillin\"]}".getBytes(UTF_8));
    System.out.println(new String(records.getRecord(key).orElseThrow(), UTF_8));
    records.deleteRecord(key);
    System.out.println("after delete: " + records.getRecord(key));
  }
}

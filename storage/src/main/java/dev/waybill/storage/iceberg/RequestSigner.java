package dev.waybill.storage.iceberg;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.Optional;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.rest.auth.AuthProperties;
import org.apache.iceberg.rest.auth.OAuth2Properties;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

/**
 * Signs the requests to one catalog with AWS Signature Version 4. Iceberg's own signer runs before
 * {@link CatalogHttpClient} replaces the body of a commit, so its signature would be invalid.
 */
record RequestSigner(String serviceName, String region, AwsCredentialsProvider credentials) {
  private static final String ENABLED_KEY = "rest.sigv4-enabled";
  private static final String REGION_KEY = "rest.signing-region";
  private static final String SERVICE_KEY = "rest.signing-name";
  private static final AwsV4HttpSigner SIGNER = AwsV4HttpSigner.create();

  static boolean isRequested(Map<String, String> properties) {
    return Boolean.parseBoolean(properties.get(ENABLED_KEY))
        || AuthProperties.AUTH_TYPE_SIGV4.equalsIgnoreCase(
            properties.get(AuthProperties.AUTH_TYPE));
  }

  static void validateProperties(String catalogName, Map<String, String> properties) {
    if (isRequested(properties) && properties.getOrDefault(REGION_KEY, "").isBlank()) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "The URL of the catalog %s requires %s for SigV4".formatted(catalogName, REGION_KEY));
    } else if (properties.keySet().stream()
        .anyMatch(key -> key.matches("rest\\.(access-key-id|secret-access-key|session-token)"))) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "The URL of the catalog %s must not contain AWS credentials; set them in the coordinator's environment"
              .formatted(catalogName));
    }
  }

  /**
   * Returns the signer that {@code properties} request, if any, and then removes their
   * authentication entries, so that the library sends no secret.
   */
  static Optional<RequestSigner> extractSigner(String catalogName, Map<String, String> properties) {
    if (!isRequested(properties)) {
      return Optional.empty();
    }
    properties.remove(ENABLED_KEY);
    properties.put(AuthProperties.AUTH_TYPE, AuthProperties.AUTH_TYPE_NONE);
    return Optional.of(
        new RequestSigner(
            properties.getOrDefault(SERVICE_KEY, "execute-api"),
            properties.getOrDefault(REGION_KEY, ""),
            extractCredentials(catalogName, properties)));
  }

  /**
   * Removes the secrets from {@code properties}. Without any, the credentials are the default ones.
   */
  static AwsCredentialsProvider extractCredentials(
      String catalogName, Map<String, String> properties) {
    String accessKey = properties.remove(OAuth2Properties.CREDENTIAL);
    String token = properties.remove(OAuth2Properties.TOKEN);
    if (accessKey == null && token == null) {
      return DefaultCredentialsProvider.builder().build();
    } else if (accessKey != null && accessKey.matches("[^:\\s]+:\\S+")) {
      String[] parts = accessKey.split(":", 2);
      return StaticCredentialsProvider.create(
          token == null
              ? AwsBasicCredentials.create(parts[0], parts[1])
              : AwsSessionCredentials.create(parts[0], parts[1], token));
    } else {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "With SigV4, the credential of the catalog %s must have the form ACCESS_KEY_ID:SECRET_ACCESS_KEY"
              .formatted(catalogName));
    }
  }

  /** Adds the signature's headers to {@code request}, whose entity must be repeatable. */
  void signRequest(ClassicHttpRequest request) throws IOException {
    HttpEntity entity = request.getEntity();
    byte[] body = entity == null ? new byte[0] : EntityUtils.toByteArray(entity);
    SdkHttpRequest unsigned =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.fromValue(request.getMethod()))
            .uri(
                URI.create(
                    request.getScheme() + "://" + request.getAuthority() + request.getPath()))
            .build();
    SIGNER
        .sign(builder ->
            builder
                .identity(resolveCredentials())
                .request(unsigned)
                .payload(ContentStreamProvider.fromByteArrayUnsafe(body))
                .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, serviceName)
                .putProperty(AwsV4HttpSigner.REGION_NAME, region))
        .request()
        .forEachHeader((name, values) -> request.setHeader(name, values.getFirst()));
  }

  /** The request has not been sent, so a failure is a definite rejection. */
  private AwsCredentials resolveCredentials() {
    try {
      return credentials.resolveCredentials();
    } catch (SdkException e) {
      throw new NotAuthorizedException(e, "No AWS credentials are available for SigV4");
    }
  }
}

package dev.waybill.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Base64;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Authenticates the clients of every interface. */
public final class ClientSecret {
  private final byte[] secret;

  public ClientSecret(String secret) {
    this.secret = secret.getBytes(UTF_8);
  }

  public String createBearerHeader() {
    return "Bearer " + new String(secret, UTF_8);
  }

  public boolean matchesSecret(String candidate) {
    return MessageDigest.isEqual(secret, candidate.getBytes(UTF_8));
  }

  /** Returns whether the Authorization {@code header} has the secret as its bearer token. */
  public boolean matchesBearerToken(@Nullable String header) {
    return findCredentials(header, "Bearer ").filter(this::matchesSecret).isPresent();
  }

  /**
   * Returns whether the Authorization {@code header} has the secret as the password of any user.
   */
  public boolean matchesBasicPassword(@Nullable String header) {
    try {
      return findCredentials(header, "Basic ")
          .map(encoded -> new String(Base64.getDecoder().decode(encoded), UTF_8))
          .filter(pair -> matchesSecret(pair.substring(pair.indexOf(':') + 1)))
          .isPresent();
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private static Optional<String> findCredentials(@Nullable String header, String scheme) {
    return Optional.ofNullable(header)
        .filter(text -> text.regionMatches(true, 0, scheme, 0, scheme.length()))
        .map(text -> text.substring(scheme.length()).strip());
  }
}

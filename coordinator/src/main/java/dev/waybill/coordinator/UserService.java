package dev.waybill.coordinator;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.Principal;
import dev.waybill.coordinator.access.Grant;
import dev.waybill.coordinator.access.Rights;
import dev.waybill.coordinator.access.UserInfo;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.UserRecord;
import dev.waybill.coordinator.state.AccessPolicy;
import dev.waybill.sql.rewrite.Lists;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The part of an {@link AccessService} that manages users, their grants and their tokens. */
public final class UserService {
  /** The only action whose repeated request has an effect. */
  static final String CREATE_TOKEN = "CREATE_TOKEN";

  /** Distinguishes a token from the client secret, and lets secret scanners find it. */
  public static final String TOKEN_PREFIX = "waybill_";

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int TOKEN_BYTES = 32;
  private static final int TOKEN_ID_LENGTH = 12;
  private static final int MAX_USER_COUNT = 1000;
  private static final int MAX_USER_BYTES = 64 << 10;

  /** Its key exists only in the memory of this process. */
  private static final HashFunction TOKEN_HMAC = Hashing.hmacSha256(generateRandomBytes());

  private final AccessService access;

  UserService(AccessService access) {
    this.access = access;
  }

  /** A token is random, so an unsalted digest reveals nothing about it. */
  public static String computeDigest(String token) {
    return Hashing.sha256().hashString(token, StandardCharsets.UTF_8).toString();
  }

  public Optional<Principal> findTokenOwner(String digest) {
    return access.getPolicy().findTokenOwner(digest, System.currentTimeMillis());
  }

  /** Returns all users to an administrator, and otherwise only the caller. */
  public List<UserInfo> listUsers() {
    Rights caller = access.getRights();
    AccessPolicy policy = access.getPolicy();
    List<UserInfo> users = new ArrayList<>();
    for (UserRecord user : policy.getUsers().values()) {
      Rights rights = policy.getRights(AccessPolicy.getPrincipal(user));
      if (caller.controlsWorkOf(rights.principal())) {
        users.add(
            new UserInfo(
                user.getName(),
                rights.grants(),
                rights.poolNames(),
                user.getTokensList().stream().map(token -> describeToken(token, null)).toList()));
      }
    }
    return users;
  }

  /** Creates a user without rights or tokens, or changes the pools of an existing one. */
  public void putUser(String name, List<String> poolNames) {
    AccessService.validateName(name);
    access.applyChange(
        "SET_USER",
        name,
        "pools " + poolNames,
        Rights::checkAdministrator,
        policy -> {
          if (name.equals(Principal.ADMINISTRATOR.name())) {
            throw AccessService.createInvalidError(
                "The name %s is reserved for the client secret".formatted(name));
          }
          if (!policy.getUsers().containsKey(name) && policy.getUsers().size() >= MAX_USER_COUNT) {
            throw new WaybillException(
                ErrorCode.LIMIT_EXCEEDED, "The limit is %d users".formatted(MAX_USER_COUNT));
          }
          poolNames.forEach(poolName -> AccessService.checkPoolExists(policy, poolName));
          return LogRecord.newBuilder()
              .setUserChanged(
                  policy.getOrCreateUser(name).toBuilder()
                      .clearPoolNames()
                      .addAllPoolNames(new LinkedHashSet<>(poolNames)));
        });
  }

  public void deleteUser(String name) {
    access.applyChange(
        "REMOVE_USER",
        name,
        "",
        Rights::checkAdministrator,
        policy -> LogRecord.newBuilder().setDeletedUserName(getUser(policy, name).getName()));
  }

  /**
   * Returns a new token with its secret, of which only the digest is stored. An identical
   * repetition with a version returns the same token, if this process created it. A repetition with
   * the current version, or without one, replaces its earlier token.
   */
  public UserInfo.Token createToken(String name, @Nullable Duration lifetime) {
    String secret = TOKEN_PREFIX + HexFormat.of().formatHex(generateSecretBytes());
    long nowMillis = System.currentTimeMillis();
    UserRecord.Token token =
        UserRecord.Token.newBuilder()
            .setDigest(computeDigest(secret))
            .setCreationTimeMillis(nowMillis)
            .setExpirationTimeMillis(lifetime == null ? 0 : nowMillis + lifetime.toMillis())
            .setRequestId(access.getRequestId())
            .build();
    boolean isRepeated = access.getPolicy().getRequestIds().contains(token.getRequestId());
    changeUser(
        CREATE_TOKEN,
        name,
        getTokenId(token),
        Rights::checkAdministrator,
        user -> {
          int index =
              Lists.map(user.getTokensList(), UserRecord.Token::getRequestId)
                  .indexOf(token.getRequestId());
          if (index >= 0 && !token.getRequestId().isEmpty()) {
            user.removeTokens(index);
          } else if (isRepeated) {
            throw createRevokedTokenError(name);
          }
          user.addTokens(token);
        });
    List<UserRecord.Token> storedTokens = getUser(access.getPolicy(), name).getTokensList();
    int storedIndex =
        Lists.map(storedTokens, UserRecord.Token::getDigest).indexOf(token.getDigest());
    if (storedIndex < 0) {
      throw Lists.map(storedTokens, UserRecord.Token::getRequestId).contains(token.getRequestId())
          ? access.createOutdatedVersionError()
          : createRevokedTokenError(name);
    }
    return describeToken(storedTokens.get(storedIndex), secret);
  }

  /** A version admits only one change, so no secret that is derived from it is stored twice. */
  private byte[] generateSecretBytes() {
    String version = access.getRequiredVersion();
    return version == null || access.getRequestId().isEmpty()
        ? generateRandomBytes()
        : TOKEN_HMAC
            .hashString(access.getRequestId() + "/" + version, StandardCharsets.UTF_8)
            .asBytes();
  }

  private static byte[] generateRandomBytes() {
    byte[] bytes = new byte[TOKEN_BYTES];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  private static WaybillException createRevokedTokenError(String name) {
    return AccessService.createInvalidError(
        "The token that this request_id created for user %s has since been revoked"
            .formatted(name));
  }

  /** Users may also revoke their own tokens. */
  public void revokeToken(String name, String tokenId) {
    Consumer<Rights> check =
        access
                .getRights()
                .controlsWorkOf(AccessPolicy.getPrincipal(access.getPolicy().getOrCreateUser(name)))
            ? _ -> {}
            : Rights::checkAdministrator;
    changeUser(
        "REVOKE_TOKEN",
        name,
        tokenId,
        check,
        user -> {
          int index = Lists.map(user.getTokensList(), UserService::getTokenId).indexOf(tokenId);
          if (index < 0) {
            throw AccessService.createInvalidError(
                "User %s has no token with the id %s".formatted(name, tokenId));
          }
          user.removeTokens(index);
        });
  }

  /** Replaces the user's privilege on the normalized target of {@code grant}. */
  public void addGrant(String name, Grant grant) {
    String target = Grant.normalizeTarget(grant.target());
    changeUser(
        "GRANT",
        name,
        grant.privilege() + " on " + target,
        rights -> rights.checkGrantor(target),
        user -> user.putPrivilegesByTarget(target, grant.privilege().name()));
  }

  /** Also accepts a stored target that is not in normal form, as earlier builds wrote some. */
  public void revokeGrant(String name, String targetText) {
    boolean isStored =
        access
            .getPolicy()
            .getUsers()
            .getOrDefault(name, UserRecord.getDefaultInstance())
            .containsPrivilegesByTarget(targetText);
    String target = isStored ? targetText : Grant.normalizeTarget(targetText);
    changeUser(
        "REVOKE",
        name,
        target,
        rights -> rights.checkGrantor(target),
        user -> {
          if (!user.containsPrivilegesByTarget(target)) {
            throw AccessService.createInvalidError(
                "User %s has no grant on exactly %s".formatted(name, target));
          }
          user.removePrivilegesByTarget(target);
        });
  }

  private void changeUser(
      String action,
      String name,
      String detail,
      Consumer<Rights> check,
      Consumer<UserRecord.Builder> change) {
    access.applyChange(
        action,
        name,
        detail,
        check,
        policy -> {
          UserRecord.Builder user = getUser(policy, name).toBuilder();
          change.accept(user);
          if (user.build().getSerializedSize() > MAX_USER_BYTES) {
            throw new WaybillException(
                ErrorCode.LIMIT_EXCEEDED,
                "The grants and tokens of user %s exceed the limit of %d bytes"
                    .formatted(name, MAX_USER_BYTES));
          }
          return LogRecord.newBuilder().setUserChanged(user);
        });
  }

  private static UserRecord getUser(AccessPolicy policy, String name) {
    return Optional.ofNullable(policy.getUsers().get(name))
        .orElseThrow(
            () -> AccessService.createInvalidError("User %s does not exist".formatted(name)));
  }

  private static String getTokenId(UserRecord.Token token) {
    return token.getDigest().substring(0, TOKEN_ID_LENGTH);
  }

  private static UserInfo.Token describeToken(UserRecord.Token token, @Nullable String secret) {
    return new UserInfo.Token(
        getTokenId(token),
        secret,
        Instant.ofEpochMilli(token.getCreationTimeMillis()),
        token.getExpirationTimeMillis() == 0
            ? null
            : Instant.ofEpochMilli(token.getExpirationTimeMillis()));
  }
}

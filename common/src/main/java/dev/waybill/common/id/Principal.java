package dev.waybill.common.id;

import java.util.List;
import java.util.Optional;

/** The authenticated identity on whose behalf a statement runs. */
public record Principal(String name) {
  /** The holder of the client secret, and the owner of records that name no principal. */
  public static final Principal ADMINISTRATOR = new Principal("administrator");

  private static final String GENERATION_SEPARATOR = "#";

  /**
   * The successor of a removed user is {@code NAME#2}, so that it owns none of that user's work.
   */
  public static Principal ofUser(String userName, int generation) {
    return new Principal(
        generation == 0 ? userName : userName + GENERATION_SEPARATOR + (generation + 1));
  }

  /** Returns the removed user whose name this one received. */
  public Optional<Principal> findPredecessor() {
    String[] parts = name.split(GENERATION_SEPARATOR, 2);
    return parts.length < 2
        ? Optional.empty()
        : Optional.of(ofUser(parts[0], Integer.parseInt(parts[1]) - 2));
  }

  public String getUserName() {
    return name.split(GENERATION_SEPARATOR, 2)[0];
  }

  /** Returns the principal of a stored record. Format version 1 has an empty {@code name}. */
  public static Principal decodeName(String name) {
    return name.isEmpty() ? ADMINISTRATOR : new Principal(name);
  }

  /**
   * Derives an id from {@code parts} that no other principal can derive. The administrator's ids
   * are those of format version 1.
   */
  public String deriveId(String... parts) {
    String unscopedId = IdDigests.deriveId(List.of(parts));
    return equals(ADMINISTRATOR)
        ? unscopedId
        : IdDigests.deriveId(List.of("principal", name, unscopedId));
  }

  @Override
  public String toString() {
    return name;
  }
}

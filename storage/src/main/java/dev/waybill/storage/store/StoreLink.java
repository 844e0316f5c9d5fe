package dev.waybill.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Distinguishes a renamed directory store from a deleted one, by a hard link beside the store to
 * the object that identifies it. After a deletion that link is the object's only name.
 */
public final class StoreLink {
  private final ObjectStore store;
  private final String idKey;

  public StoreLink(ObjectStore store, String idKey) {
    this.store = store;
    this.idKey = idKey;
  }

  /** Returns a message if the store is absent from its path, but still exists under another one. */
  public Optional<String> describeRenamedStore() {
    if (ObjectStores.isRemote(store.getUri()) || Files.exists(getIdFile())) {
      return Optional.empty();
    }
    try {
      return (int) Files.getAttribute(getLink(), "unix:nlink") > 1
          ? Optional.of(
              "The store %s was renamed or moved. Move it back, or delete %s to create another store at this path"
                  .formatted(store.getUri(), getLink()))
          : Optional.empty();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(
          "Cannot read %s, which shows whether the store was renamed: %s".formatted(getLink(), e));
    }
  }

  /** Links the initialized store. One that is a mount point cannot be linked, nor renamed. */
  public void saveLink() {
    if (ObjectStores.isRemote(store.getUri())) {
      return;
    }
    try {
      if (!Files.exists(getLink()) || !Files.isSameFile(getLink(), getIdFile())) {
        Files.deleteIfExists(getLink());
        Files.createLink(getLink(), getIdFile());
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(StoreLink.class)
          .info("A rename of the store cannot be detected without {}: {}", getLink(), e.toString());
    }
  }

  private Path getIdFile() {
    return Path.of(store.getUri(), idKey);
  }

  private Path getLink() {
    Path root = Path.of(store.getUri());
    return root.resolveSibling(".%s.waybill-%s".formatted(root.getFileName(), idKey));
  }
}

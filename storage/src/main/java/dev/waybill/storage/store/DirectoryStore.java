package dev.waybill.storage.store;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.PrivateFiles;
import dev.waybill.common.thread.BlockingListener;
import dev.waybill.common.thread.TaskState;
import dev.waybill.common.thread.TaskTimer;
import dev.waybill.storage.store.FileVersions.FileStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A store in a local or shared directory. A write goes to a temporary file that is synchronized and
 * then renamed or hard-linked; the parent directories are synchronized too.
 */
final class DirectoryStore implements DatedStore {
  private static final String TEMPORARY_PREFIX = ".waybill-tmp-";

  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  /** Bounds the native buffer that the JDK caches per thread for I/O on heap arrays. */
  private static final int MAX_TRANSFER_BYTES = 128 << 10;

  private final Path root;
  private final boolean isConfined;

  DirectoryStore(Path root) {
    this.root = root.toAbsolutePath().normalize();
    isConfined = ConfinedPaths.isConfined(root + "/");
  }

  @Override
  public String getUri() {
    return isConfined ? ConfinedPaths.confineUri(root.toString()) : root.toString();
  }

  @Override
  public Optional<ObjectInfo> findObject(String key) {
    return confirmAbsence(resolvePath(key), DirectoryStore::readStatus)
        .filter(FileStatus::isRegularFile)
        .map(status -> new ObjectInfo(key, status.size(), status.version()));
  }

  @Override
  public Optional<byte[]> readObject(String key) {
    return confirmAbsence(resolvePath(key), this::readFile);
  }

  /** Repeats a {@code read} that found nothing, because the store may just have been remounted. */
  private static <T> Optional<T> confirmAbsence(Path path, Function<Path, Optional<T>> read) {
    return read.apply(path)
        .or(() -> MountGuard.verifyMount(path) ? read.apply(path) : Optional.empty());
  }

  private Optional<byte[]> readFile(Path path) {
    try (FileChannel channel = openFile(path)) {
      byte[] content = new byte[Math.toIntExact(channel.size())];
      readChannel(channel, path, 0, content, 0, content.length);
      return Optional.of(content);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw translateFailure("read", path, e);
    }
  }

  @Override
  public ObjectReader openReader(ObjectInfo object) {
    Path path = resolvePath(object.key());
    verifyVersion(object);
    try {
      return new LocalFileReader(
          () -> verifyVersion(object), path, FileVersions.findContentId(path), openFile(path));
    } catch (NoSuchFileException _) {
      throw ObjectStores.createInputChangedError(path.toString(), "deleted");
    } catch (IOException e) {
      throw translateFailure("open", path, e);
    }
  }

  @Override
  public void putObject(String key, byte[] content) {
    try (ObjectWriter writer = createObject(key)) {
      writer.write(content, 0, content.length);
      writer.commit();
    }
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) {
    try (var writer = new FileWriter(key)) {
      writer.write(content, 0, content.length);
      return writer.commitIfAbsent();
    }
  }

  @Override
  public ObjectWriter createObject(String key) {
    return new FileWriter(key);
  }

  @Override
  public void visitObjects(String directory, Consumer<ObjectInfo> visitor) {
    visitObjects(directory, _ -> true, visitor);
  }

  @Override
  public void visitObjects(
      String directory, Predicate<String> nameFilter, Consumer<ObjectInfo> visitor) {
    for (DirectoryEntry entry : readEntries(resolvePath(directory))) {
      if (!nameFilter.test(entry.name())) {
        continue;
      }
      if (entry.failure() != null) {
        throw entry.failure();
      }
      String key = ObjectStores.joinPath(directory, entry.name());
      if (key.endsWith("/")) {
        visitObjects(key, nameFilter, visitor);
      } else {
        visitor.accept(new ObjectInfo(key, entry.size(), entry.version()));
      }
    }
  }

  @Override
  public List<String> listChildren(String directory) {
    return readEntries(resolvePath(directory)).stream().map(DirectoryEntry::name).toList();
  }

  @Override
  public List<DatedObject> listDatedObjects(String directory, String startKey) {
    return readEntries(resolvePath(directory)).stream()
        .filter(entry -> !entry.name().endsWith("/"))
        .map(entry -> {
          if (entry.failure() != null) {
            throw entry.failure();
          }
          return new DatedObject(
              ObjectStores.joinPath(directory, entry.name()),
              entry.size(),
              FileVersions.parseModificationTime(entry.version()));
        })
        .filter(object -> ObjectStores.compareKeys(object.key(), startKey) > 0)
        .toList();
  }

  @Override
  public void deleteObject(String key) {
    Path path = resolveWritablePath(key);
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw translateFailure("delete", path, e);
    }
  }

  @Override
  public boolean moveObject(String sourceKey, String targetKey) {
    Path source = resolveWritablePath(sourceKey);
    Path target = resolveWritablePath(targetKey);
    try {
      boolean exists = findObject(sourceKey).isPresent();
      if (exists) {
        PrivateFiles.createDirectories(Objects.requireNonNull(target.getParent()));
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
      }
      // An earlier call may have failed after the move.
      if (exists || Files.exists(target)) {
        syncAncestors(target);
      }
      return exists;
    } catch (IOException e) {
      throw translateFailure("move", source, e);
    }
  }

  @Override
  public void deleteDirectory(String directory) {
    deleteRecursively(resolveWritablePath(directory));
  }

  @Override
  public void deleteUnfinishedWrites(String directory) {
    visitChildren(resolveWritablePath(directory), DirectoryStore::deleteTemporaryFiles);
  }

  private static void deleteTemporaryFiles(Path path) {
    if (path.getFileName().toString().startsWith(TEMPORARY_PREFIX)) {
      deleteRecursively(path);
    } else if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      visitChildren(path, DirectoryStore::deleteTemporaryFiles);
    }
  }

  private static void deleteRecursively(Path path) {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      visitChildren(path, DirectoryStore::deleteRecursively);
    }
    try {
      Files.deleteIfExists(path);
    } catch (DirectoryNotEmptyException _) {
      // A concurrent write is ordered after this deletion.
    } catch (IOException e) {
      throw translateFailure("delete", path, e);
    }
  }

  private FileChannel openFile(Path path) throws IOException {
    return isConfined ? ConfinedPaths.openFile(path) : FileChannel.open(path);
  }

  private Path resolveWritablePath(String key) {
    Path path = resolvePath(key);
    MountGuard.verifyMount(path);
    return path;
  }

  private Path resolvePath(String key) {
    Path path = root.resolve(key).normalize();
    if (!path.startsWith(root)) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT, "Key '%s' is outside the store %s".formatted(key, root));
    }
    if (isConfined) {
      ConfinedPaths.verifyNoLinks(path);
    }
    return path;
  }

  private void verifyVersion(ObjectInfo expected) {
    Optional<ObjectInfo> actual = findObject(expected.key());
    if (actual.isEmpty()
        || actual.get().size() != expected.size()
        || !FileVersions.isSameVersion(expected.version(), actual.get().version())) {
      throw ObjectStores.createInputChangedError(
          resolveUri(expected.key()), actual.isEmpty() ? "deleted" : "modified");
    }
  }

  /**
   * One child of a directory.
   *
   * @param name ends with a slash for a directory, so that entries sort like full keys
   * @param failure why the child is inaccessible, which matters only if it is visited
   */
  private record DirectoryEntry(
      String name, long size, String version, @Nullable WaybillException failure) {}

  private static List<DirectoryEntry> readEntries(Path directory) {
    List<DirectoryEntry> entries = new ArrayList<>();
    MountGuard.verifyMount(directory);
    visitChildren(directory, child -> readEntry(child).ifPresent(entries::add));
    MountGuard.verifyMount(directory);
    entries.sort((left, right) -> ObjectStores.compareKeys(left.name(), right.name()));
    return entries;
  }

  private static Optional<DirectoryEntry> readEntry(Path path) {
    String name = path.getFileName().toString();
    if (name.startsWith(TEMPORARY_PREFIX)) {
      return Optional.empty();
    }
    try {
      if (name.indexOf(REPLACEMENT_CHARACTER) >= 0) {
        throw new IOException(
            "the name is not valid in the encoding of the locale; set LC_ALL=C.UTF-8 and use UTF-8 names");
      }
      FileStatus status = FileVersions.readStatus(path);
      String entryName = status.isDirectory() ? name + "/" : name;
      return status.isDirectory() || status.isRegularFile()
          ? Optional.of(new DirectoryEntry(entryName, status.size(), status.version(), null))
          : Optional.empty();
    } catch (IOException e) {
      // Omitting a dangling link would silently drop its rows.
      boolean wasDeleted = e instanceof NoSuchFileException && !Files.isSymbolicLink(path);
      return wasDeleted
          ? Optional.empty()
          : Optional.of(new DirectoryEntry(name, 0, "", translateFailure("access", path, e)));
    }
  }

  private static void visitChildren(Path directory, Consumer<Path> visitor) {
    try (DirectoryStream<Path> children = Files.newDirectoryStream(directory)) {
      children.forEach(visitor);
    } catch (NoSuchFileException | NotDirectoryException _) {
      // As in an object store, a prefix without objects is empty.
    } catch (DirectoryIteratorException e) {
      throw translateFailure("list", directory, Objects.requireNonNull(e.getCause()));
    } catch (IOException e) {
      throw translateFailure("list", directory, e);
    }
  }

  private static Optional<FileStatus> readStatus(Path path) {
    try {
      return Optional.of(FileVersions.readStatus(path));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      if (isBelowFile(path)) {
        return Optional.empty();
      }
      throw translateFailure("access", path, e);
    }
  }

  /** The JDK has no exception class for ENOTDIR. */
  private static boolean isBelowFile(Path path) {
    Path parent = path.getParent();
    return parent != null && (Files.isRegularFile(parent) || isBelowFile(parent));
  }

  static void readChannel(
      FileChannel channel, Path path, long position, byte[] target, int targetOffset, int length)
      throws IOException {
    int readBytes = 0;
    while (readBytes < length) {
      int transferBytes = Math.min(length - readBytes, MAX_TRANSFER_BYTES);
      int count =
          channel.read(
              ByteBuffer.wrap(target, targetOffset + readBytes, transferBytes),
              position + readBytes);
      if (count < 0) {
        throw ObjectStores.createInputChangedError(path.toString(), "truncated");
      }
      readBytes += count;
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  /** Creates the private root, and any missing ancestor, durably. */
  private void createRootDirectory(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createRootDirectory(parent);
      if (directory.equals(root)) {
        PrivateFiles.createDirectories(directory);
      } else {
        Files.createDirectories(directory);
      }
      syncDirectory(parent);
    }
  }

  /** Covers every level, because another process may have created one without synchronizing it. */
  private void syncAncestors(Path path) throws IOException {
    Path directory = path;
    do {
      directory = Objects.requireNonNull(directory.getParent());
      syncDirectory(directory);
    } while (directory.getNameCount() > root.getNameCount());
  }

  static WaybillException translateFailure(String operation, Path path, IOException cause) {
    return WaybillException.fromIoFailure("Cannot " + operation + " " + path, cause);
  }

  private final class FileWriter extends ObjectWriter {
    private final String key;
    private final Path path;
    private final Path temporaryPath;
    private final FileChannel channel;

    FileWriter(String key) {
      this.key = key;
      path = resolveWritablePath(key);
      temporaryPath = path.resolveSibling(TEMPORARY_PREFIX + UUID.randomUUID());
      try (var _ = TaskTimer.enterState(TaskState.STORE)) {
        createRootDirectory(root);
        PrivateFiles.createDirectories(Objects.requireNonNull(path.getParent()));
        channel =
            FileChannel.open(
                temporaryPath,
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                PrivateFiles.FILE_MODE);
      } catch (IOException e) {
        throw translateFailure("create", path, e);
      }
    }

    @Override
    public void write(byte[] source, int offset, int length) {
      try (var _ = TaskTimer.startTransfer(TaskState.STORE)) {
        int writtenBytes = 0;
        while (writtenBytes < length) {
          int transferBytes = Math.min(length - writtenBytes, MAX_TRANSFER_BYTES);
          writtenBytes +=
              channel.write(ByteBuffer.wrap(source, offset + writtenBytes, transferBytes));
        }
      } catch (IOException e) {
        throw translateFailure("write", path, e);
      }
    }

    @Override
    public ObjectInfo commit() {
      // A synchronization also waits for the writeback of other files, so another task may run.
      try (var _ = BlockingListener.startCurrentWait(TaskState.STORE)) {
        channel.force(true);
        channel.close();
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        syncAncestors(path);
        // The lookup fails if the file was written below the mount point instead of in the store.
        MountGuard.verifyMount(path);
        return getObjectInfo(key);
      } catch (IOException e) {
        throw translateFailure("commit", path, e);
      }
    }

    boolean commitIfAbsent() {
      try {
        channel.force(true);
        channel.close();
        boolean isCreated = tryCreateLink();
        // Deleted after the synchronization, the temporary name would reappear after a power cut.
        Files.deleteIfExists(temporaryPath);
        // An existing link may come from a try that failed before it synchronized the directory.
        syncAncestors(path);
        if (MountGuard.verifyMount(path)) {
          var _ = getObjectInfo(key);
        }
        return isCreated;
      } catch (IOException e) {
        throw translateFailure("commit", path, e);
      }
    }

    private boolean tryCreateLink() throws IOException {
      try {
        Files.createLink(path, temporaryPath);
        return true;
      } catch (FileAlreadyExistsException _) {
        return false;
      }
    }

    @Override
    public void close() {
      try {
        channel.close();
        Files.deleteIfExists(temporaryPath);
      } catch (IOException e) {
        throw translateFailure("delete", temporaryPath, e);
      }
    }
  }
}

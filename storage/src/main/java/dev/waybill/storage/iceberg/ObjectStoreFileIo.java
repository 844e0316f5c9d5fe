package dev.waybill.storage.iceberg;

import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.store.ObjectWriter;
import java.util.Map;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the Iceberg library access to metadata files. A file is read whole, with one request, so
 * this class is not for data files.
 */
public final class ObjectStoreFileIo implements FileIO {
  private static final long serialVersionUID = 1;

  private final String declaredPrefix;
  private final String actualPrefix;
  private transient @Nullable InputFile downloadedFile;

  public ObjectStoreFileIo() {
    this("", "");
  }

  /** Finds the files below {@code declaredPrefix} at {@code actualPrefix}. */
  public ObjectStoreFileIo(String declaredPrefix, String actualPrefix) {
    this.declaredPrefix = declaredPrefix;
    this.actualPrefix = actualPrefix;
  }

  @Override
  public InputFile newInputFile(String location) {
    return downloadedFile != null && downloadedFile.location().equals(location)
        ? downloadedFile
        : new StoredFile(location);
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return new StoredFile(location);
  }

  @Override
  public void deleteFile(String location) {
    var file = new StoredFile(location);
    file.directory.deleteObject(file.name);
  }

  @Override
  public Map<String, String> properties() {
    return Map.of();
  }

  /** Returns access to one file, which requires no further I/O. */
  FileIO downloadFile(String location) {
    var io = new ObjectStoreFileIo(declaredPrefix, actualPrefix);
    io.downloadedFile = new StoredFile(location).readContent();
    return io;
  }

  private final class StoredFile implements InputFile, OutputFile {
    private final String location;
    private final ObjectStore directory;
    private final String name;
    private @Nullable InputFile content;

    StoredFile(String location) {
      this.location = location;
      // Like IcebergState.containsPath, which decides which form of the path is authorized.
      boolean isRelative =
          location.startsWith(declaredPrefix) && !location.startsWith("/", declaredPrefix.length());
      String uri =
          isRelative ? actualPrefix + location.substring(declaredPrefix.length()) : location;
      int nameIndex = uri.lastIndexOf('/') + 1;
      directory = ObjectStores.open(uri.substring(0, nameIndex));
      name = uri.substring(nameIndex);
    }

    @Override
    public String location() {
      return location;
    }

    @Override
    public long getLength() {
      return readContent().getLength();
    }

    @Override
    public SeekableInputStream newStream() {
      return readContent().newStream();
    }

    @Override
    public boolean exists() {
      return directory.findObject(name).isPresent();
    }

    /** Does not check for an existing file, because the library puts a UUID in every name. */
    @Override
    public PositionOutputStream create() {
      return createOrOverwrite();
    }

    @Override
    public PositionOutputStream createOrOverwrite() {
      return new CommittingStream(directory.createObject(name));
    }

    @Override
    public InputFile toInputFile() {
      return new StoredFile(location);
    }

    @Override
    public String toString() {
      return location;
    }

    private InputFile readContent() {
      if (content == null) {
        byte[] bytes =
            directory
                .readObject(name)
                .orElseThrow(() -> new NotFoundException("File %s does not exist", location));
        content = new InMemoryInputFile(location, bytes);
      }
      return content;
    }
  }

  /** Makes the file visible when it is closed, unless a write has failed. */
  private static final class CommittingStream extends PositionOutputStream {
    private final ObjectWriter writer;
    private long position;
    private boolean canCommit = true;

    CommittingStream(ObjectWriter writer) {
      this.writer = writer;
    }

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int length) {
      try {
        writer.write(source, offset, length);
      } catch (RuntimeException e) {
        canCommit = false;
        throw e;
      }
      position += length;
    }

    @Override
    public void close() {
      try (writer) {
        if (canCommit) {
          canCommit = false;
          writer.commit();
        }
      }
    }
  }
}

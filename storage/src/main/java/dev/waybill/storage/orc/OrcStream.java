package dev.waybill.storage.orc;

import com.google.common.io.ByteStreams;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.storage.store.ObjectReader;
import dev.waybill.storage.store.RangeInputStream;
import io.airlift.compress.v3.Decompressor;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import io.airlift.compress.v3.lzo.LzoDecompressor;
import io.airlift.compress.v3.snappy.SnappyDecompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.apache.orc.OrcProto;
import org.apache.orc.impl.InStream;
import org.apache.orc.impl.PositionProvider;
import org.apache.orc.storage.common.io.DiskRangeList;

/**
 * The decompressed bytes of a range of an ORC file, one chunk at a time. The library's streams hold
 * the whole range, and its codecs load classes of Hadoop.
 */
final class OrcStream extends InStream {
  private static final int PLAIN_CHUNK_BYTES = 64 << 10;

  private final InputStream input;
  private final OrcProto.CompressionKind codec;
  private final int maxChunkBytes;
  private long remainingBytes;
  private byte[] stored = new byte[0];
  private byte[] decompressed = new byte[0];
  private byte[] chunk = stored;
  private int chunkOffset;
  private int chunkEnd;

  /** The caller closes {@code reader}. */
  OrcStream(ObjectReader reader, long startOffset, long size, OrcProto.PostScript postScript) {
    super("the stream at offset " + startOffset, startOffset, size);
    input = new RangeInputStream(reader, startOffset, startOffset + size);
    codec = postScript.getCompression();
    maxChunkBytes = (int) postScript.getCompressionBlockSize();
    remainingBytes = size;
  }

  @Override
  public int read() throws IOException {
    return chunkOffset < chunkEnd || loadChunk() ? Byte.toUnsignedInt(chunk[chunkOffset++]) : -1;
  }

  @Override
  public int read(byte[] target, int targetOffset, int maxCount) throws IOException {
    if (maxCount > 0 && available() == 0) {
      // The library's integer readers would repeat a call that returns -1 forever.
      throw new EOFException(this + " is truncated");
    }
    int count = Math.min(maxCount, chunkEnd - chunkOffset);
    System.arraycopy(chunk, chunkOffset, target, targetOffset, count);
    chunkOffset += count;
    return count;
  }

  @Override
  public int available() throws IOException {
    return chunkOffset < chunkEnd || loadChunk() ? chunkEnd - chunkOffset : 0;
  }

  /** Returns the rest of a stream of metadata. */
  byte[] readMetadata(int maxBytes) throws IOException {
    var output = new ByteArrayOutputStream();
    for (; available() > 0; chunkOffset = chunkEnd) {
      output.write(chunk, chunkOffset, chunkEnd - chunkOffset);
      if (output.size() > maxBytes) {
        throw new IOException("its metadata exceeds %d bytes".formatted(maxBytes));
      }
    }
    return output.toByteArray();
  }

  long readVarLong() throws IOException {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (next & 0x7FL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new IOException(this + " has an integer of more than 64 bits");
  }

  int readByte() throws IOException {
    int value = read();
    if (value < 0) {
      throw new EOFException(this + " is truncated");
    }
    return value;
  }

  long getRetainedBytes() {
    return Math.min(length, RangeInputStream.MAX_BLOCK_BYTES) + stored.length + decompressed.length;
  }

  /** A chunk's header has its size, and in the lowest bit whether it is stored as it is. */
  private boolean loadChunk() throws IOException {
    while (chunkOffset == chunkEnd && remainingBytes > 0) {
      int header = (int) Math.min(remainingBytes, PLAIN_CHUNK_BYTES) << 1 | 1;
      if (codec != OrcProto.CompressionKind.NONE) {
        header = LittleEndian.getInt(Arrays.copyOf(input.readNBytes(3), Integer.BYTES), 0);
        remainingBytes -= 3;
      }
      int size = header >>> 1;
      stored = size > stored.length ? new byte[size] : stored;
      ByteStreams.readFully(input, stored, 0, size);
      remainingBytes -= size;
      boolean isPlain = (header & 1) == 1;
      chunkEnd = isPlain ? size : decompressChunk(size);
      chunk = isPlain ? stored : decompressed;
      chunkOffset = 0;
    }
    return chunkOffset < chunkEnd;
  }

  private int decompressChunk(int size) throws IOException {
    decompressed = decompressed.length == 0 ? new byte[maxChunkBytes] : decompressed;
    if (codec == OrcProto.CompressionKind.ZLIB) {
      return inflateChunk(size);
    }
    Decompressor decompressor =
        switch (codec) {
          case SNAPPY -> SnappyDecompressor.create();
          case ZSTD -> ZstdDecompressor.create();
          case LZ4 -> Lz4Decompressor.create();
          case LZO -> new LzoDecompressor();
          default -> throw new IOException("the codec %s is not supported".formatted(codec));
        };
    return decompressor.decompress(stored, 0, size, decompressed, 0, decompressed.length);
  }

  private int inflateChunk(int size) throws IOException {
    try (var inflater = new Inflater(/* nowrap= */ true)) {
      inflater.setInput(stored, 0, size);
      int count = inflater.inflate(decompressed);
      if (inflater.inflate(new byte[1]) > 0 || !inflater.finished()) {
        throw new IOException(this + " has a truncated or oversized chunk");
      }
      return count;
    } catch (DataFormatException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void close() {}

  @Override
  public void seek(PositionProvider index) {
    throw new UnsupportedOperationException("An OrcStream is read in order");
  }

  @Override
  protected void setCurrent(DiskRangeList range, boolean isJump) {
    throw new UnsupportedOperationException("An OrcStream is read in order");
  }

  @Override
  public void changeIv(Consumer<byte[]> modifier) {
    throw new UnsupportedOperationException("An OrcStream is not encrypted");
  }
}

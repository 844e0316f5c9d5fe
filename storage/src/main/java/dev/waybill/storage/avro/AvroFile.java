package dev.waybill.storage.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.storage.container.ContainerFile;
import dev.waybill.storage.container.ContainerFormat;
import dev.waybill.storage.decoder.Utf8Validator;
import dev.waybill.storage.scan.RowBlockReader;
import dev.waybill.storage.store.RangeInputStream;
import java.io.BufferedInputStream;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/** One version of an Avro object container file. */
record AvroFile(ContainerFile file) {
  private static final long MIN_BLOCK_BYTES = 4 << 20;
  private static final int MAX_BLOCK_COUNT = 1024;
  private static final int MAX_HEADER_BYTES = 16 << 20;

  static {
    // Without the pool, each block of a file allocates and clears a buffer of 128 KiB.
    CodecFactory.addCodec(
        DataFileConstants.ZSTANDARD_CODEC,
        CodecFactory.zstandardCodec(
            CodecFactory.DEFAULT_ZSTANDARD_LEVEL,
            /* useChecksum= */ false,
            /* useBufferPool= */ true));
  }

  /** Reads the sizes of all of the container's blocks, without decoding them, and groups those. */
  ContainerFormat.Description describeFile() {
    long size = file.size();
    try (var input = new CountingInputStream(new BufferedInputStream(openRange(0, size)))) {
      BinaryDecoder header =
          DecoderFactory.get()
              .directBinaryDecoder(ByteStreams.limit(input, MAX_HEADER_BYTES), null);
      if (!Arrays.equals(
          input.readNBytes(DataFileConstants.MAGIC.length), DataFileConstants.MAGIC)) {
        throw new IOException("it is no Avro container file");
      }
      String schema = readSchema(header, input);
      byte[] marker = input.readNBytes(DataFileConstants.SYNC_SIZE);
      BinaryDecoder blocks = DecoderFactory.get().directBinaryDecoder(input, null);
      List<Long> offsets = new ArrayList<>(List.of(input.getCount()));
      List<Long> rowIndexes = new ArrayList<>(List.of(0L));
      for (long rowCount = 0; input.getCount() < size; ) {
        rowCount += blocks.readLong();
        input.skipNBytes(blocks.readLong());
        if (!Arrays.equals(input.readNBytes(marker.length), marker)
            || rowCount < rowIndexes.getLast()) {
          throw new IOException("a block is truncated or corrupt");
        } else if (input.getCount() == size
            || input.getCount() - offsets.getLast()
                >= Math.max(MIN_BLOCK_BYTES, size / MAX_BLOCK_COUNT)) {
          offsets.add(input.getCount());
          rowIndexes.add(rowCount);
        }
      }
      return new ContainerFormat.Description(
          schema, new RowBlockReader.Layout(offsets, rowIndexes, 0));
    } catch (IOException | AvroRuntimeException e) {
      throw file.translateFailure(e);
    }
  }

  /** Opens the header, which ends at {@code headerEnd}, followed by some blocks. */
  RowBlockReader.BlockSource openBlocks(
      long headerEnd,
      long startOffset,
      long endOffset,
      List<Field> fields,
      List<List<String>> paths) {
    var input = new SequenceInputStream(openRange(0, headerEnd), openRange(startOffset, endOffset));
    return new RowBlockReader.BlockSource() {
      private @Nullable DataFileStream<Object> blocks;
      private @Nullable AvroRowDecoder decoder;
      private long remainingRowCount;

      @Override
      public Vector[] readVectors(int rowCount, VectorBuilder[] builders) {
        try {
          appendRows(rowCount, builders);
          Vector[] vectors = Stream.of(builders).map(VectorBuilder::build).toArray(Vector[]::new);
          for (int index = 0; index < vectors.length; index++) {
            if (fields.get(index).type().equals(Type.VARCHAR)
                && vectors[index] instanceof BytesVector texts
                && !Utf8Validator.areValid(texts.data(), texts.offsets(), rowCount)) {
              throw new CharConversionException("a string is not valid UTF-8");
            }
          }
          return vectors;
        } catch (IOException
            | AvroRuntimeException
            | ArithmeticException
            | IndexOutOfBoundsException
            | NoSuchElementException e) {
          throw file.translateFailure(e);
        }
      }

      private void appendRows(int rowCount, VectorBuilder[] builders) throws IOException {
        if (blocks == null || decoder == null) {
          blocks = new DataFileStream<>(input, new GenericDatumReader<>());
          decoder = new AvroRowDecoder(blocks.getSchema(), fields, paths);
        }
        for (int missingCount = rowCount; missingCount > 0; ) {
          if (remainingRowCount == 0) {
            decoder.startBlock(blocks.nextBlock());
            remainingRowCount = blocks.getBlockCount();
          }
          int count = (int) Math.min(missingCount, remainingRowCount);
          decoder.decodeRows(count, builders);
          missingCount -= count;
          remainingRowCount -= count;
        }
      }

      @Override
      public void close() throws IOException {
        input.close();
      }
    };
  }

  /** Reads the header's map. The library would allocate whatever size a corrupt entry states. */
  private static String readSchema(BinaryDecoder header, InputStream input) throws IOException {
    Map<String, String> entries = new HashMap<>();
    for (long count = header.readMapStart(); count > 0; count = header.mapNext()) {
      for (long index = 0; index < count; index++) {
        entries.put(readText(header, input), readText(header, input));
      }
    }
    String codec = entries.getOrDefault(DataFileConstants.CODEC, DataFileConstants.NULL_CODEC);
    if (!codec.matches("null|deflate|snappy|zstandard|bzip2")) {
      throw new IOException("the codec %s is not supported".formatted(codec));
    }
    return entries.getOrDefault(DataFileConstants.SCHEMA, "");
  }

  private static String readText(BinaryDecoder header, InputStream input) throws IOException {
    return new String(input.readNBytes(Math.clamp(header.readLong(), 0, MAX_HEADER_BYTES)), UTF_8);
  }

  private InputStream openRange(long startOffset, long endOffset) {
    return new RangeInputStream(file.openReader(), startOffset, endOffset);
  }
}

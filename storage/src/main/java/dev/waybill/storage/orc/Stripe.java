package dev.waybill.storage.orc;

import dev.waybill.storage.parquet.WriterCalendar;
import dev.waybill.storage.store.ObjectReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import org.apache.orc.OrcProto;
import org.apache.orc.OrcProto.Stream.Kind;

/** The streams and encodings of one stripe. */
final class Stripe {
  private record StreamKey(int columnId, Kind kind) {}

  private final ObjectReader reader;
  private final OrcTail tail;
  private final OrcProto.StripeFooter footer;
  private final Map<StreamKey, ObjectReader.ByteRange> ranges = new HashMap<>();
  private final List<OrcStream> openStreams = new ArrayList<>();
  private final BitSet openColumnIds = new BitSet();
  private long bufferBytes;

  Stripe(ObjectReader reader, OrcTail tail, long startOffset) throws IOException {
    this.reader = reader;
    this.tail = tail;
    OrcProto.StripeInformation stripe =
        tail.footer().getStripesList().stream()
            .filter(candidate -> candidate.getOffset() == startOffset)
            .findFirst()
            .orElseThrow();
    long footerOffset = startOffset + stripe.getIndexLength() + stripe.getDataLength();
    footer =
        OrcProto.StripeFooter.parseFrom(
            new OrcStream(reader, footerOffset, stripe.getFooterLength(), tail.postScript())
                .readMetadata(OrcTail.MAX_METADATA_BYTES));
    long offset = startOffset;
    for (OrcProto.Stream stream : footer.getStreamsList()) {
      if (stream.getLength() < 0 || stream.getLength() > footerOffset - offset) {
        throw new IOException("a stream exceeds the stripe at offset " + startOffset);
      } else if (stream.hasKind()) {
        ranges.put(
            new StreamKey(stream.getColumn(), stream.getKind()),
            new ObjectReader.ByteRange(offset, stream.getLength()));
      }
      offset += stream.getLength();
    }
  }

  boolean hasStream(int columnId, Kind kind) {
    return ranges.containsKey(new StreamKey(columnId, kind));
  }

  /** A writer may omit a stream without bytes. */
  OrcStream openStream(int columnId, Kind kind) {
    ObjectReader.ByteRange range =
        ranges.getOrDefault(new StreamKey(columnId, kind), new ObjectReader.ByteRange(0, 0));
    openStreams.add(new OrcStream(reader, range.offset(), range.length(), tail.postScript()));
    openColumnIds.set(columnId);
    return openStreams.getLast();
  }

  LongDecoder openIntegers(int columnId, Kind kind, boolean isSigned) throws IOException {
    return switch (getEncoding(columnId).getKind()) {
      case DIRECT, DICTIONARY -> LongDecoder.ofVersion1(openStream(columnId, kind), isSigned);
      case DIRECT_V2, DICTIONARY_V2 -> LongDecoder.ofVersion2(openStream(columnId, kind), isSigned);
    };
  }

  OrcProto.ColumnEncoding getEncoding(int columnId) {
    return footer.getColumns(columnId);
  }

  /** Returns the zone of the writer's local times, which is UTC if it is unknown. */
  TimeZone getWriterZone() {
    return TimeZone.getTimeZone(footer.getWriterTimezone());
  }

  /** The Java writer has the calendar and the offsets of {@code java.sql.Timestamp} by default. */
  WriterCalendar getCalendar(TimeZone zone) {
    boolean isHybrid =
        tail.footer().hasCalendar()
            ? tail.footer().getCalendar() == OrcProto.CalendarKind.JULIAN_GREGORIAN
            : tail.footer().getWriter() == 0;
    return new WriterCalendar(isHybrid, isHybrid, /* isLocalTime= */ false, zone.getID());
  }

  /** Estimates the decoded size of a row of the open columns from the file's statistics. */
  long getRowBytes() {
    return openColumnIds.stream()
            .filter(id -> id < tail.footer().getStatisticsCount())
            .mapToObj(tail.footer()::getStatistics)
            .mapToLong(column ->
                column.getNumberOfValues() * Long.BYTES
                    + column.getStringStatistics().getSum()
                    + column.getBinaryStatistics().getSum())
            .sum()
        / Math.max(1, tail.footer().getNumberOfRows());
  }

  /** Records the growth of a decoder's buffers. */
  void addBufferBytes(long byteCount) {
    bufferBytes += byteCount;
  }

  long getRetainedBytes() {
    return bufferBytes + openStreams.stream().mapToLong(OrcStream::getRetainedBytes).sum();
  }
}

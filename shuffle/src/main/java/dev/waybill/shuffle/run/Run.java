package dev.waybill.shuffle.run;

import dev.waybill.common.encoding.ByteOutput;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The rows of one writer buffer, as pages in ascending partition order.
 *
 * @param storedLength the size of the pages and the {@link BlockSizes} that follow them
 * @param salt a random value in every page checksum, so that intact pages of another run are
 *     refused
 */
public record Run(
    ByteStore store, long address, int storedLength, PageIndex index, int rowCount, int salt) {
  BlockSizes readBlockSizes() throws IOException {
    int length = storedLength - index.getByteLength();
    byte[] data = new byte[length + ByteOutput.PADDING_BYTES];
    store.readBytes(address + index.getByteLength(), ByteBuffer.wrap(data, 0, length));
    return BlockSizes.decodeFrom(data);
  }
}

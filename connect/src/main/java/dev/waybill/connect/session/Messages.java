package dev.waybill.connect.session;

import com.github.luben.zstd.ZstdInputStream;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.sql.frontend.parser.SqlLimits;
import java.io.IOException;
import org.apache.spark.connect.proto.Command;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;

/** Parses messages that contain plans, which nest deeper than Protobuf allows by default. */
public final class Messages {
  /** A DataFrame method adds two levels. */
  public static final int MAX_NESTING_DEPTH = 4096;

  private static final int MAX_PLAN_BYTES = 16 << 20;

  private Messages() {}

  /** Returns {@code plan}, which a client compresses if it is large, as a relation or a command. */
  public static Plan decompressPlan(Plan plan) {
    if (!plan.hasCompressedOperation()) {
      return plan;
    }
    try (var input = new ZstdInputStream(plan.getCompressedOperation().getData().newInput())) {
      byte[] content = input.readNBytes(MAX_PLAN_BYTES + 1);
      SqlLimits.checkLimit("size of the plan in bytes", content.length, MAX_PLAN_BYTES);
      return plan.getCompressedOperation().getOpType()
              == Plan.CompressedOperation.OpType.OP_TYPE_COMMAND
          ? Plan.newBuilder().setCommand(parseMessage(Command.parser(), content)).build()
          : Plan.newBuilder().setRoot(parseMessage(Relation.parser(), content)).build();
    } catch (IOException e) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT, "The compressed plan is malformed: " + e.getMessage(), e);
    }
  }

  public static <T> T parseMessage(Parser<T> parser, byte[] content) {
    CodedInputStream input = CodedInputStream.newInstance(content);
    input.setRecursionLimit(MAX_NESTING_DEPTH);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "A message is malformed, or nested deeper than %d levels: %s"
              .formatted(MAX_NESTING_DEPTH, e.getMessage()),
          e);
    }
  }
}

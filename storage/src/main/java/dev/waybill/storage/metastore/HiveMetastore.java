package dev.waybill.storage.metastore;

import com.google.common.collect.Lists;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.metastore.MetastoreTable.Column;
import dev.waybill.storage.metastore.MetastoreTable.Partition;
import dev.waybill.storage.metastore.MetastoreTable.Storage;
import java.util.List;
import java.util.Optional;
import org.apache.thrift.TApplicationException;
import org.apache.thrift.TConfiguration;
import org.apache.thrift.TException;
import org.apache.thrift.protocol.TBinaryProtocol;
import org.apache.thrift.protocol.TMessage;
import org.apache.thrift.protocol.TMessageType;
import org.apache.thrift.transport.TSocket;
import org.jspecify.annotations.Nullable;

/**
 * Reads a Hive Metastore of version 2.3 or later, with one connection per request. The field ids
 * are those of {@code hive_metastore.thrift}.
 */
record HiveMetastore(String catalogName, String host, int port) implements Metastore {
  private static final int CONNECTION_TIMEOUT_MILLIS = 10_000;
  private static final int SOCKET_TIMEOUT_MILLIS = 120_000;
  private static final int PARTITIONS_PER_REQUEST = 300;
  private static final short NO_LIMIT = -1;

  /** The id of the value in a reply. Other ids are those of the method's exceptions. */
  private static final int RESULT = 0;

  private static final int NO_SUCH_TABLE = 2;

  @Override
  public List<String> listDatabases() {
    return requireResult(callMethod("get_all_databases")).getList(RESULT, String.class);
  }

  @Override
  public List<String> listTables(String database) {
    return requireResult(callMethod("get_all_tables", database)).getList(RESULT, String.class);
  }

  @Override
  public Optional<MetastoreTable> findTable(String database, String name) {
    ThriftStruct reply = callMethod("get_table_req", ThriftStruct.of(database, name));
    if (reply.fields().containsKey(NO_SUCH_TABLE)) {
      return Optional.empty();
    }
    ThriftStruct table = requireResult(reply).getStruct(RESULT).getStruct(/* table */ 1);
    ThriftStruct descriptor = table.getStruct(/* sd */ 7);
    return Optional.of(
        new MetastoreTable(
            database,
            name,
            table.getString(/* tableType */ 12),
            table.getMap(/* parameters */ 9),
            convertColumns(descriptor.getList(/* cols */ 1, ThriftStruct.class)),
            convertColumns(table.getList(/* partitionKeys */ 8, ThriftStruct.class)),
            convertStorage(descriptor),
            /* version= */ ""));
  }

  @Override
  public List<Partition> listPartitions(MetastoreTable table) {
    List<String> names =
        requireResult(callMethod("get_partition_names", table.database(), table.name(), NO_LIMIT))
            .getList(RESULT, String.class);
    return Lists.partition(names, PARTITIONS_PER_REQUEST).stream()
        .flatMap(someNames ->
            requireResult(
                callMethod("get_partitions_by_names", table.database(), table.name(), someNames))
                .getList(RESULT, ThriftStruct.class)
                .stream())
        .map(partition ->
            new Partition(
                partition.getList(/* values */ 1, String.class),
                convertStorage(partition.getStruct(/* sd */ 6))))
        .toList();
  }

  private ThriftStruct callMethod(String method, Object... arguments) {
    try (var socket =
        new TSocket(
            new TConfiguration(), host, port, SOCKET_TIMEOUT_MILLIS, CONNECTION_TIMEOUT_MILLIS)) {
      socket.open();
      var protocol = new TBinaryProtocol(socket, /* strictRead= */ true, /* strictWrite= */ true);
      protocol.writeMessageBegin(new TMessage(method, TMessageType.CALL, 1));
      ThriftStruct.of(arguments).writeTo(protocol);
      protocol.writeMessageEnd();
      socket.flush();
      if (protocol.readMessageBegin().type == TMessageType.EXCEPTION) {
        TApplicationException failure = TApplicationException.readFrom(protocol);
        throw createError(
            failure.getType() == TApplicationException.UNKNOWN_METHOD
                ? ErrorCode.UNSUPPORTED_FEATURE
                : ErrorCode.STORE_UNAVAILABLE,
            failure.getMessage(),
            failure);
      }
      return ThriftStruct.readStruct(protocol);
    } catch (TException e) {
      throw createError(
          ErrorCode.STORE_UNAVAILABLE,
          e.getMessage() + ". It must accept Thrift without SASL or TLS",
          e);
    }
  }

  /** A MetaException has only a message, also for a missing right or a transactional table. */
  private ThriftStruct requireResult(ThriftStruct reply) {
    for (int id : reply.fields().keySet()) {
      if (id != RESULT) {
        throw createError(
            ErrorCode.INVALID_QUERY, reply.getStruct(id).getString(/* message */ 1), null);
      }
    }
    return reply;
  }

  private WaybillException createError(
      ErrorCode code, @Nullable String reason, @Nullable Exception cause) {
    return new WaybillException(
        code,
        "Cannot read the catalog %s at thrift://%s:%d: %s"
            .formatted(catalogName, host, port, reason),
        cause);
  }

  private static List<Column> convertColumns(List<ThriftStruct> columns) {
    return columns.stream()
        .map(column -> new Column(column.getString(/* name */ 1), column.getString(/* type */ 2)))
        .toList();
  }

  private static Storage convertStorage(ThriftStruct descriptor) {
    ThriftStruct serde = descriptor.getStruct(/* serdeInfo */ 7);
    return new Storage(
        descriptor.getString(/* location */ 2),
        descriptor.getString(/* inputFormat */ 3).intern(),
        serde.getString(/* serializationLib */ 2).intern(),
        serde.getMap(/* parameters */ 3));
  }
}

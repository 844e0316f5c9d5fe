package dev.waybill.testing.write;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.waybill.storage.metastore.MetastoreTable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hive.metastore.api.FieldSchema;
import org.apache.hadoop.hive.metastore.api.GetTableResult;
import org.apache.hadoop.hive.metastore.api.NoSuchObjectException;
import org.apache.hadoop.hive.metastore.api.Partition;
import org.apache.hadoop.hive.metastore.api.SerDeInfo;
import org.apache.hadoop.hive.metastore.api.StorageDescriptor;
import org.apache.hadoop.hive.metastore.api.Table;
import org.apache.hadoop.hive.metastore.api.ThriftHiveMetastore;
import org.apache.thrift.TBase;
import org.apache.thrift.TException;
import org.apache.thrift.protocol.TBinaryProtocol;
import org.apache.thrift.protocol.TMessage;
import org.apache.thrift.protocol.TMessageType;
import org.apache.thrift.protocol.TProtocol;
import org.apache.thrift.transport.TSocket;

/** A Hive Metastore with the database db, whose messages are Hive's own generated classes. */
final class TestHiveMetastore implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Map<String, Table> tables = new ConcurrentHashMap<>();
  private final Map<String, List<Partition>> partitions = new ConcurrentHashMap<>();
  private final Thread thread;

  TestHiveMetastore() throws IOException {
    thread = Thread.startVirtualThread(this::serveConnections);
  }

  String getUrl() {
    return "thrift://127.0.0.1:" + listener.getLocalPort();
  }

  void addTable(MetastoreTable table, List<MetastoreTable.Partition> tablePartitions) {
    tables.put(
        table.name(),
        new Table(
            table.name(),
            "db",
            "owner",
            1,
            2,
            3,
            describeStorage(table.storage(), table.columns()),
            describeColumns(table.partitionColumns()),
            table.parameters(),
            null,
            null,
            table.kind()));
    partitions.put(
        table.name(),
        tablePartitions.stream()
            .map(partition ->
                new Partition(
                    partition.values(),
                    "db",
                    table.name(),
                    1,
                    2,
                    describeStorage(partition.storage(), table.columns()),
                    Map.of()))
            .toList());
  }

  @Override
  public void close() throws IOException {
    listener.close();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void serveConnections() {
    while (!listener.isClosed()) {
      try (var socket = new TSocket(listener.accept())) {
        var protocol = new TBinaryProtocol(socket);
        TMessage call = protocol.readMessageBegin();
        TBase<?, ?> result = executeMethod(call.name, protocol);
        protocol.writeMessageBegin(new TMessage(call.name, TMessageType.REPLY, call.seqid));
        result.write(protocol);
        socket.flush();
      } catch (IOException | TException _) {
        // The listener or the client's connection was closed.
      }
    }
  }

  private TBase<?, ?> executeMethod(String method, TProtocol input) throws TException {
    switch (method) {
      case "get_all_databases" -> {
        new ThriftHiveMetastore.get_all_databases_args().read(input);
        return new ThriftHiveMetastore.get_all_databases_result(List.of("default", "db"), null);
      }
      case "get_all_tables" -> {
        var arguments = new ThriftHiveMetastore.get_all_tables_args();
        arguments.read(input);
        return new ThriftHiveMetastore.get_all_tables_result(
            arguments.getDb_name().equals("db") ? List.copyOf(tables.keySet()) : List.of(), null);
      }
      case "get_table_req" -> {
        var arguments = new ThriftHiveMetastore.get_table_req_args();
        arguments.read(input);
        Table table = tables.get(arguments.getReq().getTblName());
        return table == null || !arguments.getReq().getDbName().equals("db")
            ? new ThriftHiveMetastore.get_table_req_result(
                null, null, new NoSuchObjectException("absent"))
            : new ThriftHiveMetastore.get_table_req_result(new GetTableResult(table), null, null);
      }
      case "get_partition_names" -> {
        var arguments = new ThriftHiveMetastore.get_partition_names_args();
        arguments.read(input);
        return new ThriftHiveMetastore.get_partition_names_result(
            partitions.get(arguments.getTbl_name()).stream()
                .map(partition -> partition.getValues().toString())
                .toList(),
            null,
            null);
      }
      case "get_partitions_by_names" -> {
        var arguments = new ThriftHiveMetastore.get_partitions_by_names_args();
        arguments.read(input);
        var result = new ThriftHiveMetastore.get_partitions_by_names_result();
        result.setSuccess(
            partitions.get(arguments.getTbl_name()).stream()
                .filter(
                    partition -> arguments.getNames().contains(partition.getValues().toString()))
                .toList());
        return result;
      }
      default -> throw new TException("Unexpected method " + method);
    }
  }

  private static List<FieldSchema> describeColumns(List<MetastoreTable.Column> columns) {
    return columns.stream()
        .map(column -> new FieldSchema(column.name(), column.type(), null))
        .toList();
  }

  private static StorageDescriptor describeStorage(
      MetastoreTable.Storage storage, List<MetastoreTable.Column> columns) {
    return new StorageDescriptor(
        describeColumns(columns),
        storage.location(),
        storage.inputFormat(),
        "output",
        false,
        -1,
        new SerDeInfo(null, storage.serde(), storage.serdeParameters()),
        List.of(),
        List.of(),
        Map.of());
  }
}

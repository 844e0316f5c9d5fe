package dev.waybill.storage.metastore;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.thrift.TException;
import org.apache.thrift.protocol.TField;
import org.apache.thrift.protocol.TList;
import org.apache.thrift.protocol.TMap;
import org.apache.thrift.protocol.TProtocol;
import org.apache.thrift.protocol.TProtocolUtil;
import org.apache.thrift.protocol.TStruct;
import org.apache.thrift.protocol.TType;

/**
 * The strings, lists, maps and structs of a Thrift struct by field id. Hive's generated classes
 * have 19 MB and depend on Hadoop. An absent field reads as an empty value.
 */
record ThriftStruct(Map<Integer, Object> fields) {
  private static final int MAX_DEPTH = 16;

  /** Returns a struct with the field ids 1, 2 and so on. A list has only strings. */
  static ThriftStruct of(Object... values) {
    Map<Integer, Object> fields = new TreeMap<>();
    Stream.of(values).forEach(value -> fields.put(fields.size() + 1, value));
    return new ThriftStruct(fields);
  }

  static ThriftStruct readStruct(TProtocol input) throws TException {
    return (ThriftStruct) readValue(input, TType.STRUCT, 0);
  }

  String getString(int id) {
    return (String) fields.getOrDefault(id, "");
  }

  ThriftStruct getStruct(int id) {
    return (ThriftStruct) fields.getOrDefault(id, of());
  }

  <T> List<T> getList(int id, Class<T> elementClass) {
    return ((List<?>) fields.getOrDefault(id, List.of())).stream().map(elementClass::cast).toList();
  }

  Map<String, String> getMap(int id) {
    Map<String, String> entries = new HashMap<>();
    ((Map<?, ?>) fields.getOrDefault(id, Map.of()))
        .forEach((key, value) -> entries.put((String) key, (String) value));
    return entries;
  }

  void writeTo(TProtocol output) throws TException {
    output.writeStructBegin(new TStruct());
    for (Map.Entry<Integer, Object> field : fields.entrySet()) {
      short id = field.getKey().shortValue();
      switch (field.getValue()) {
        case ThriftStruct struct -> {
          output.writeFieldBegin(new TField("", TType.STRUCT, id));
          struct.writeTo(output);
        }
        case List<?> texts -> {
          output.writeFieldBegin(new TField("", TType.LIST, id));
          output.writeListBegin(new TList(TType.STRING, texts.size()));
          for (Object text : texts) {
            output.writeString((String) text);
          }
          output.writeListEnd();
        }
        case Short number -> {
          output.writeFieldBegin(new TField("", TType.I16, id));
          output.writeI16(number);
        }
        default -> {
          output.writeFieldBegin(new TField("", TType.STRING, id));
          output.writeString((String) field.getValue());
        }
      }
      output.writeFieldEnd();
    }
    output.writeFieldStop();
    output.writeStructEnd();
  }

  /** Returns an empty string for a value of another type. */
  private static Object readValue(TProtocol input, byte type, int depth) throws TException {
    if (depth > MAX_DEPTH) {
      throw new TException("A reply is nested more than %d levels deep".formatted(MAX_DEPTH));
    }
    switch (type) {
      case TType.STRING -> {
        return input.readString();
      }
      case TType.STRUCT -> {
        Map<Integer, Object> fields = new TreeMap<>();
        input.readStructBegin();
        for (TField field = input.readFieldBegin();
            field.type != TType.STOP;
            field = input.readFieldBegin()) {
          fields.put((int) field.id, readValue(input, field.type, depth + 1));
          input.readFieldEnd();
        }
        input.readStructEnd();
        return new ThriftStruct(fields);
      }
      case TType.LIST -> {
        List<Object> elements = new ArrayList<>();
        for (TList list = input.readListBegin(); elements.size() < list.size; ) {
          elements.add(readValue(input, list.elemType, depth + 1));
        }
        input.readListEnd();
        return elements;
      }
      case TType.MAP -> {
        Map<Object, Object> entries = new HashMap<>();
        TMap map = input.readMapBegin();
        for (int index = 0; index < map.size; index++) {
          entries.put(
              readValue(input, map.keyType, depth + 1), readValue(input, map.valueType, depth + 1));
        }
        input.readMapEnd();
        return entries;
      }
      default -> {
        TProtocolUtil.skip(input, type, MAX_DEPTH);
        return "";
      }
    }
  }
}

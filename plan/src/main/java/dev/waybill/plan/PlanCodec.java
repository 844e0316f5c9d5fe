package dev.waybill.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.plan.stage.Stage;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serializes plans. The format is derived from the record declarations, so only the build that
 * wrote a plan can read it.
 */
public final class PlanCodec {
  private static final ClassValue<RecordLayout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected RecordLayout computeValue(Class<?> recordClass) {
          return RecordLayout.of(recordClass);
        }
      };

  /** The constants of an enum, the implementations of a sealed interface, or a record's class. */
  private static final ClassValue<List<Object>> VARIANTS =
      new ClassValue<>() {
        @Override
        protected List<Object> computeValue(Class<?> valueClass) {
          if (valueClass.isRecord()) {
            return List.of(valueClass);
          }
          Object[] variants =
              valueClass.isEnum()
                  ? valueClass.getEnumConstants()
                  : valueClass.getPermittedSubclasses();
          return List.of(variants);
        }
      };

  private PlanCodec() {}

  public static byte[] encodeStage(Stage stage) {
    return encodeRecord(stage);
  }

  /** Decodes a stage. Malformed {@code bytes} cause an IllegalArgumentException. */
  public static Stage decodeStage(byte[] bytes) {
    return decodeRecord(bytes, Stage.class);
  }

  public static byte[] encodePlan(QueryPlan plan) {
    return encodeRecord(plan);
  }

  /** Decodes a plan. Malformed {@code bytes} cause an IllegalArgumentException. */
  public static QueryPlan decodePlan(byte[] bytes) {
    return decodeRecord(bytes, QueryPlan.class);
  }

  private static byte[] encodeRecord(Record value) {
    var output = new ByteArrayOutputStream();
    try {
      writeValue(output, value.getClass(), value);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot encode " + value.getClass().getSimpleName(), e);
    }
    return output.toByteArray();
  }

  private static <T> T decodeRecord(byte[] bytes, Class<T> recordClass) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    String message = "Malformed " + recordClass.getSimpleName() + " of " + bytes.length + " bytes";
    try {
      Object value = readValue(input, recordClass);
      if (value == null || input.hasRemaining()) {
        throw new IllegalArgumentException(message);
      }
      return recordClass.cast(value);
    } catch (ReflectiveOperationException
        | BufferUnderflowException
        | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException(message, e);
    }
  }

  private static void writeValue(
      ByteArrayOutputStream output, java.lang.reflect.Type type, @Nullable Object value)
      throws ReflectiveOperationException {
    switch (value) {
      case null -> writeVarint(output, 0);
      case Boolean flag -> writeVarint(output, flag ? 1 : 0);
      case Double number -> writeVarint(output, Long.reverse(Double.doubleToRawLongBits(number)));
      case Number number -> writeVarint(output, number.longValue());
      case String text -> {
        byte[] bytes = text.getBytes(UTF_8);
        writeVarint(output, bytes.length);
        output.writeBytes(bytes);
      }
      case List<?> elements -> {
        writeVarint(output, elements.size());
        for (Object element : elements) {
          writeValue(output, ((ParameterizedType) type).getActualTypeArguments()[0], element);
        }
      }
      case Enum<?> constant -> writeVarint(output, constant.ordinal() + 1L);
      default -> {
        writeVarint(output, VARIANTS.get((Class<?>) type).indexOf(value.getClass()) + 1L);
        for (Method accessor : LAYOUTS.get(value.getClass()).accessors()) {
          writeValue(output, accessor.getGenericReturnType(), accessor.invoke(value));
        }
      }
    }
  }

  private static @Nullable Object readValue(ByteBuffer input, java.lang.reflect.Type type)
      throws ReflectiveOperationException {
    long header = readVarint(input);
    if (type == boolean.class) {
      return header != 0;
    } else if (type == int.class || type == Integer.class) {
      return (int) header;
    } else if (type == long.class) {
      return header;
    } else if (type == double.class) {
      return Double.longBitsToDouble(Long.reverse(header));
    } else if (type == String.class) {
      String text =
          new String(input.array(), input.arrayOffset() + input.position(), (int) header, UTF_8);
      input.position(input.position() + (int) header);
      return text;
    } else if (type instanceof ParameterizedType listType) {
      List<Object> elements = new ArrayList<>();
      for (long index = 0; index < header; index++) {
        elements.add(readValue(input, listType.getActualTypeArguments()[0]));
      }
      return Collections.unmodifiableList(elements);
    } else if (header == 0) {
      return null;
    }
    Object variant = VARIANTS.get((Class<?>) type).get((int) header - 1);
    return variant instanceof Class<?> recordClass ? readRecord(input, recordClass) : variant;
  }

  private static Object readRecord(ByteBuffer input, Class<?> recordClass)
      throws ReflectiveOperationException {
    RecordLayout layout = LAYOUTS.get(recordClass);
    List<@Nullable Object> components = new ArrayList<>();
    for (Method accessor : layout.accessors()) {
      components.add(readValue(input, accessor.getGenericReturnType()));
    }
    return layout.constructor().newInstance(components.toArray());
  }

  private static void writeVarint(ByteArrayOutputStream output, long value) {
    long remaining = value;
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      output.write((int) remaining | 0x80);
    }
    output.write((int) remaining);
  }

  private static long readVarint(ByteBuffer input) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private record RecordLayout(Constructor<?> constructor, List<Method> accessors) {
    static RecordLayout of(Class<?> recordClass) {
      List<RecordComponent> components = List.of(recordClass.getRecordComponents());
      try {
        return new RecordLayout(
            recordClass.getConstructor(
                components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new)),
            components.stream().map(RecordComponent::getAccessor).toList());
      } catch (NoSuchMethodException e) {
        throw new IllegalStateException(recordClass + " has no public canonical constructor", e);
      }
    }
  }
}

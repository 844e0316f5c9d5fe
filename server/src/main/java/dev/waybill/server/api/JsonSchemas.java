package dev.waybill.server.api;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.common.type.Type;
import dev.waybill.coordinator.query.QueryError;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Derives the JSON Schema of what {@link ApiJson} writes for a class. */
public final class JsonSchemas {
  private static final Set<Class<?>> TEXT_CLASSES =
      Set.of(
          String.class,
          UUID.class,
          QueryId.class,
          RunId.class,
          SubmissionId.class,
          Principal.class);

  private record ErrorJson(ErrorCode code, String message, boolean isRetryable) {}

  private final Map<String, Object> components = new TreeMap<>();

  /** Returns the schemas of the records that the described classes refer to, by name. */
  public Map<String, Object> getComponents() {
    return components;
  }

  /** In a request, primitive fields are optional. */
  public Map<String, Object> describeClass(Class<?> type, boolean isRequest) {
    if (type.isArray()) {
      return Map.of("type", "array", "items", describeClass(type.componentType(), isRequest));
    } else if (TEXT_CLASSES.contains(type)) {
      return Map.of("type", "string");
    } else if (type == Instant.class) {
      return Map.of("type", "string", "format", "date-time");
    } else if (type == Duration.class) {
      return Map.of("type", "number", "description", "Seconds");
    } else if (type.isEnum()) {
      return Map.of("type", "string", "enum", List.of(type.getEnumConstants()));
    } else if (type.isRecord() || type == Type.class) {
      return describeRecord(type, isRequest);
    }
    return switch (type.getSimpleName()) {
      case "boolean" -> Map.of("type", "boolean");
      case "double", "Double" -> Map.of("type", "number");
      case "int", "Integer", "long", "Long" -> Map.of("type", "integer", "format", "int64");
      case "Map" -> Map.of("type", "object");
      default -> throw new IllegalArgumentException("No JSON schema is defined for " + type);
    };
  }

  private Map<String, Object> describeRecord(Class<?> type, boolean isRequest) {
    Class<?> encodedType =
        type == Type.class
            ? ApiJson.TypeJson.class
            : type == QueryError.class ? ErrorJson.class : type;
    Map<String, Object> properties = new LinkedHashMap<>();
    List<String> requiredNames = new ArrayList<>();
    for (RecordComponent component : encodedType.getRecordComponents()) {
      String name = component.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT);
      Map<String, Object> schema = describeType(component.getAnnotatedType(), isRequest);
      boolean isNullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
      properties.put(
          name, isNullable ? Map.of("anyOf", List.of(schema, Map.of("type", "null"))) : schema);
      if (!isNullable && !(isRequest && component.getType().isPrimitive())) {
        requiredNames.add(name);
      }
    }
    String typeName = type.getName().substring(type.getPackageName().length() + 1).replace("$", "");
    components.put(
        typeName, Map.of("type", "object", "properties", properties, "required", requiredNames));
    return Map.of("$ref", "#/components/schemas/" + typeName);
  }

  /** The only generic types are collections and maps. */
  private Map<String, Object> describeType(AnnotatedType type, boolean isRequest) {
    if (!(type instanceof AnnotatedParameterizedType generic)) {
      return describeClass((Class<?>) type.getType(), isRequest);
    }
    List<AnnotatedType> arguments = List.of(generic.getAnnotatedActualTypeArguments());
    Map<String, Object> element = describeType(arguments.getLast(), isRequest);
    return arguments.size() == 1
        ? Map.of("type", "array", "items", element)
        : Map.of("type", "object", "additionalProperties", element);
  }
}

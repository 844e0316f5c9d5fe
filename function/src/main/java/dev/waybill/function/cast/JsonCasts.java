package dev.waybill.function.cast;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.common.vector.ElementCodec;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.json.CachedLookup;
import dev.waybill.function.json.JsonDocument;
import dev.waybill.function.kernel.Elements;
import dev.waybill.function.kernel.Kernel;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.kernel.RowKernel;
import dev.waybill.function.kernel.ValueFormatter;
import dev.waybill.plan.expression.Call;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Converts JSON to SQL values in two steps. This class extracts a value with the structure of the
 * target type and VARCHAR leaves, which the ordinary casts then convert by vector.
 */
public final class JsonCasts {
  /** The treatment of JSON that does not fit the target type. */
  public enum Mode {
    /** The value becomes NULL, and so does a malformed text. */
    TRY,
    /** The value becomes NULL. */
    LENIENT,
    /** The value or a missing key is an error. */
    STRICT,
    /** An additional key is an error too. */
    EXACT
  }

  private final JsonDocument document = new JsonDocument();
  private final ByteOutput output = new ByteOutput();
  private final ByteOutput leafText = new ByteOutput();

  private final Mode mode;

  /** A target type with the properties that each row would otherwise derive again. */
  private static final class Target {
    final Type type;
    final String name;
    final CachedLookup member;
    final Target[] children;
    final boolean isNumeric;
    final boolean isInteger;
    final boolean requiresString;

    Target(String name, Type type) {
      this.type = type;
      this.name = name;
      byte[] key = name.getBytes(UTF_8);
      member = new CachedLookup((document, entry) -> document.findMember(entry, key));
      children =
          IntStream.range(0, type.getChildTypes().size())
              .mapToObj(index ->
                  new Target(
                      type instanceof StructType struct ? struct.fields().get(index).name() : "",
                      type.getChildTypes().get(index)))
              .toArray(Target[]::new);
      isNumeric = type.isNumeric() || type.equals(Type.NUMBER_KEY);
      isInteger = type.isIntegerOrHugeint();
      requiresString = !isNumeric && type.kind() != TypeKind.VARCHAR && !type.equals(Type.BOOLEAN);
    }

    boolean isNested() {
      return children.length > 0;
    }
  }

  private JsonCasts(Mode mode) {
    this.mode = mode;
  }

  /** The first argument of {@code call} is the text, and the optional second one its index. */
  public static Kernel createKernel(Call call, Mode mode) {
    Type textType = replaceLeaves(call.type());
    var converter = new JsonCasts(mode);
    var target = new Target("", call.type());
    return new RowKernel(
            new Call(call.function(), call.arguments(), textType),
            false,
            row -> converter.convertRow(row, target))
        .andThen(Casts.createKernel(textType, call.type(), !converter.isStrict()));
  }

  /** Returns the cast from VARCHAR to JSON. */
  static Kernel createValidator(Call call, boolean isTry) {
    var document = new JsonDocument();
    return new RowKernel(
        call,
        true,
        row -> {
          var texts = (StringVector) row.getVector(0);
          if (!isTry) {
            document.open(texts, null, row.getRowIndex());
          } else if (!document.tryOpen(texts, null, row.getRowIndex())) {
            row.setNull();
            return;
          }
          row.setArgument(0);
        });
  }

  private static Type replaceLeaves(Type type) {
    return type.isNested()
        ? NestedCasts.getParsedType(type, JsonCasts::replaceLeaves)
        : type.equals(Type.JSON) ? type : Type.VARCHAR;
  }

  private boolean isStrict() {
    return mode == Mode.STRICT || mode == Mode.EXACT;
  }

  private void convertRow(Row row, Target target) {
    var texts = (StringVector) row.getVector(0);
    StringVector indexes = row.getArgumentCount() > 1 ? (StringVector) row.getVector(1) : null;
    if (row.isNull(0)
        || (mode == Mode.TRY && !document.tryOpen(texts, indexes, row.getRowIndex()))) {
      row.setNull();
      return;
    }
    int root =
        mode == Mode.TRY ? document.getRoot() : document.open(texts, indexes, row.getRowIndex());
    output.setSize(0);
    if (!hasValue(root, target)) {
      row.setNull();
    } else if (target.isNested()) {
      writePayload(root, target);
      row.setBytes(output);
    } else {
      readLeaf(root, target);
      row.setBytes(leafText);
    }
  }

  /** Returns false if the result is NULL. A struct of a value that is no object has NULL fields. */
  private boolean hasValue(int entry, Target target) {
    if (entry == JsonDocument.ABSENT || document.isNull(entry)) {
      return false;
    }
    boolean isConvertible = isConvertible(entry, target);
    if (!isConvertible && isStrict()) {
      throw createError(entry, target, "the value has another type");
    }
    return isConvertible || target.type instanceof StructType;
  }

  private boolean isConvertible(int entry, Target target) {
    if (target.isNested()) {
      return target.type instanceof ListType ? document.isArray(entry) : document.isObject(entry);
    } else if (document.isString(entry)) {
      return !target.isInteger || !document.containsPoint(entry);
    }
    return !target.requiresString;
  }

  private void writeElement(int entry, Target target) {
    if (!hasValue(entry, target)) {
      output.writeByte(ElementCodec.NULL);
    } else if (target.isNested()) {
      output.writeByte(ElementCodec.PRESENT);
      writePayload(entry, target);
    } else {
      readLeaf(entry, target);
      Elements.writeString(leafText.getArray(), 0, leafText.getSize(), output);
    }
  }

  private void writePayload(int entry, Target target) {
    if (target.type instanceof StructType) {
      writeFields(entry, target);
      return;
    }

    for (int child = document.getFirstChild(entry);
        child < document.skipValue(entry);
        child = document.skipValue(child)) {
      if (target.type instanceof MapType) {
        output.writeByte(ElementCodec.PRESENT);
        leafText.setSize(0);
        document.writeKey(child, leafText);
        Elements.writeString(leafText.getArray(), 0, leafText.getSize(), output);
      }
      writeElement(child, target.children[target.children.length - 1]);
    }
    output.writeByte(ElementCodec.END);
  }

  private void writeFields(int entry, Target target) {
    int unreadBytes = document.skipValue(entry) - document.getFirstChild(entry);
    for (Target field : target.children) {
      int member = field.member.findEntry(document, entry);
      if (member != JsonDocument.ABSENT) {
        unreadBytes -= document.skipValue(member) - member;
      } else if (isStrict()) {
        throw createError(entry, target, "the key \"%s\" is missing".formatted(field.name));
      }
      writeElement(member, field);
    }
    if (mode == Mode.EXACT && unreadBytes > 0) {
      throw createError(
          entry, target, "the object has an additional key, which from_json would ignore");
    }
  }

  /** Sets {@link #leafText} to the text whose cast to {@code target} is the result. */
  private void readLeaf(int entry, Target target) {
    String replacement = null;
    if (target.isNumeric && document.isBoolean(entry)) {
      replacement = document.isTrue(entry) ? "1" : "0";
    } else if (target.type.equals(Type.BOOLEAN) && document.isNumber(entry)) {
      replacement = Boolean.toString(parseDouble(entry) != 0);
    } else if (target.isInteger && !document.isInteger(entry) && document.isNumber(entry)) {
      double rounded = Math.rint(parseDouble(entry));
      replacement = Double.isFinite(rounded) ? new BigDecimal(rounded).toPlainString() : null;
    } else if (target.type.equals(Type.VARCHAR)
        && document.isNumber(entry)
        && !document.isInteger(entry)) {
      double value = parseDouble(entry);
      replacement =
          Double.isFinite(value)
              ? ValueFormatter.formatValue(
                  Type.DOUBLE, Values.createVector(Type.DOUBLE, List.of(value)), 0)
              : null;
    }
    leafText.setSize(0);
    if (replacement != null) {
      leafText.writeBytes(replacement.getBytes(UTF_8), 0, replacement.length());
    } else if (target.type.equals(Type.JSON)) {
      document.writeJson(entry, leafText);
    } else {
      document.writeText(entry, leafText);
    }
  }

  private double parseDouble(int entry) {
    return Double.parseDouble(document.getSourceText(entry).replace("INF", "Infinity"));
  }

  private WaybillException createError(int entry, Target target, String cause) {
    Vector text = Values.createVector(Type.VARCHAR, List.of(document.getSourceText(entry)));
    return new WaybillException(
        ErrorCode.INVALID_CAST,
        "Cannot cast JSON %s to %s: %s"
            .formatted(ValueFormatter.describeValue(Type.VARCHAR, text, 0), target.type, cause));
  }
}

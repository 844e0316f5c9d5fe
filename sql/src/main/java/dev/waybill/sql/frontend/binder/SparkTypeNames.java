package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.IntervalType;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.AngleTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.DataTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.ScalarTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.TypeNameContext;
import dev.waybill.sql.frontend.parser.SqlParser.ValueContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.tree.TerminalNode;

/** Resolves the type names of the Spark dialect. */
final class SparkTypeNames {
  private SparkTypeNames() {}

  static Type resolveDataType(DataTypeContext syntax) {
    try {
      if (syntax.angleType() != null) {
        return TypeNames.checkDepth(resolveNestedType(syntax.angleType()));
      } else if (syntax.intervalType() != null) {
        return resolveIntervalType(syntax.intervalType().TIME_UNIT());
      } else if (syntax.scalarType() == null || !syntax.listSuffix().isEmpty()) {
        throw new IllegalArgumentException("a nested type is written with < and >");
      }
      return resolveScalarType(syntax.scalarType());
    } catch (IllegalArgumentException e) {
      throw SqlException.createInvalid(
          syntax, "Invalid type %s: %s".formatted(Syntax.getSourceText(syntax), e.getMessage()));
    }
  }

  static Type resolveTypeName(TypeNameContext syntax) {
    return switch (Syntax.getLowerCaseIdentifier(syntax)) {
      case "void" -> Type.VOID;
      case "boolean" -> Type.BOOLEAN;
      case "tinyint", "byte" -> Type.TINYINT;
      case "smallint", "short" -> Type.SMALLINT;
      case "int", "integer" -> Type.INTEGER;
      case "bigint", "long" -> Type.BIGINT;
      case "float", "real" -> Type.REAL;
      case "double" -> Type.DOUBLE;
      case "decimal", "dec", "numeric" -> Type.ofDecimal(10, 0);
      case "string", "varchar", "char", "character" -> Type.VARCHAR;
      case "binary" -> Type.VARBINARY;
      case "time" -> Type.TIME;
      case "date" -> Type.DATE;
      case "timestamp", "timestamp_ltz" -> Type.TIMESTAMPTZ;
      case "timestamp_ntz" -> Type.TIMESTAMP;
      case "interval" -> Type.INTERVAL;
      default ->
          throw SqlException.createUnsupported(
              syntax, "The type " + Syntax.getSourceText(syntax).toUpperCase(Locale.ROOT));
    };
  }

  static IntervalType resolveIntervalType(List<TerminalNode> unitTokens) {
    List<IntervalType.Unit> units =
        Lists.map(
            unitTokens, unit -> IntervalType.Unit.valueOf(unit.getText().toUpperCase(Locale.ROOT)));
    return new IntervalType(units.getFirst(), units.getLast());
  }

  private static Type resolveNestedType(AngleTypeContext syntax) {
    List<Type> children = Lists.map(syntax.dataType(), SparkTypeNames::resolveDataType);
    if (syntax.STRUCT() != null) {
      return new StructType(
          IntStream.range(0, children.size())
              .mapToObj(index ->
                  new Field(Syntax.getIdentifier(syntax.label(index)), children.get(index)))
              .toList());
    }
    return syntax.MAP() != null
        ? new MapType(children.getFirst(), children.getLast())
        : new ListType(children.getFirst());
  }

  private static Type resolveScalarType(ScalarTypeContext syntax) {
    Type type = resolveTypeName(syntax.typeName());
    List<Integer> parameters =
        Lists.map(syntax.NUMBER(), number -> Integer.parseInt(number.getText()));
    // A cast ignores the length, but a column pads its values to it.
    if (Syntax.foldCase(syntax.getText()).matches("char.*")
        && !(syntax.getParent().getParent() instanceof ValueContext)) {
      throw SqlException.createUnsupported(syntax, "A column of type CHAR(n), instead of STRING,");
    } else if (parameters.isEmpty()
        || type.equals(Type.VARCHAR)
        || (parameters.equals(List.of(6))
            && Set.of(Type.TIME, Type.TIMESTAMP, Type.TIMESTAMPTZ).contains(type))) {
      return type;
    } else if (!type.isDecimal()) {
      throw SqlException.createUnsupported(syntax, "The type " + Syntax.getSourceText(syntax));
    }
    return Type.ofDecimal(parameters.getFirst(), parameters.size() > 1 ? parameters.getLast() : 0);
  }
}

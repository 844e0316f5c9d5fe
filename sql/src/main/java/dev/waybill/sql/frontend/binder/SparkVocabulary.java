package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.Type;
import dev.waybill.sql.frontend.parser.SqlParser.DataTypeContext;
import java.util.List;
import java.util.function.Predicate;
import org.antlr.v4.runtime.ParserRuleContext;

/** What a program that generates Spark SQL must know of the binder's names. */
public final class SparkVocabulary {
  private SparkVocabulary() {}

  /** Returns whether the lower-case {@code name} is an aggregate or window function. */
  public static boolean isAggregate(String name) {
    return SparkAggregateTable.findDefinition(name) != null;
  }

  public static boolean isGenerator(String name) {
    return GeneratorBinder.isGenerator(name);
  }

  /** Returns whether the first argument of a call is a unit without quotes, such as DAY. */
  public static boolean startsWithUnit(String name, int argumentCount) {
    return argumentCount == 3 && SparkCallBinder.UNIT_FUNCTIONS.containsKey(name);
  }

  public static Type resolveDataType(DataTypeContext syntax) {
    return SparkTypeNames.resolveDataType(syntax);
  }

  /** Returns the text of a cast within the name of a select item. */
  public static String formatCast(String keyword, String value, Type type) {
    return SparkColumnNaming.formatCast(keyword, value, type);
  }

  /** Returns the name of a select item without an alias. */
  public static String formatItem(ParserRuleContext expression, Predicate<List<String>> isColumn) {
    return new SparkColumnNaming(isColumn).formatItem(expression);
  }

  /** Returns the text of {@code expression} within the name of a select item. */
  public static String formatExpression(
      ParserRuleContext expression, Predicate<List<String>> isColumn) {
    return new SparkColumnNaming(isColumn).formatExpression(expression);
  }

  /** Returns the text of a call within the name of a select item. */
  public static String formatCall(String name, boolean isDistinct, List<String> arguments) {
    return SparkCallNaming.formatCall(name, isDistinct, arguments);
  }
}

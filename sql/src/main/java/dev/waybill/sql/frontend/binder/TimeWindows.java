package dev.waybill.sql.frontend.binder;

import com.google.common.collect.Iterables;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Interval;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.SpecialForms;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.sql.frontend.nullability.Nullability;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.GroupingElementContext;
import dev.waybill.sql.frontend.parser.SqlParser.NumberLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryStatementContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectContext;
import dev.waybill.sql.frontend.parser.SqlParser.SimpleGroupingContext;
import dev.waybill.sql.frontend.parser.SqlParser.StarItemContext;
import dev.waybill.sql.frontend.parser.StatementParser;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.TableReferences;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/** Adds the column of Spark's {@code window} or {@code session_window} to the input of a SELECT. */
final class TimeWindows {
  private static final int MAX_OVERLAP_COUNT = 10_000;
  private static final String BOUNDS =
      "named_struct('start', timestamp_micros(first), 'end', timestamp_micros(%s))";

  private final QueryBinder queries;
  private final BindingState state;
  private final SelectContext select;
  private final FunctionCallContext call;
  private final Scope outerScope;
  private final Map<String, Expression> values = new HashMap<>();
  private Relation rows;
  private boolean isSliding;

  private TimeWindows(
      QueryBinder queries,
      SelectContext select,
      FunctionCallContext call,
      Scope scope,
      Scope outerScope) {
    this.queries = queries;
    this.select = select;
    this.call = call;
    this.outerScope = outerScope;
    state = queries.getState();
    rows = scope.getInput();
  }

  static boolean isWindowCall(FunctionCallContext call) {
    return TableReferences.getFunctionName(call).matches("(session_)?window");
  }

  /**
   * Returns {@code scope}, or one whose input also has the window that {@code select} calls for.
   */
  static Scope addWindow(QueryBinder queries, SelectContext select, Scope scope, Scope outerScope) {
    if (queries.getState().getOptions().language() != DialectOptions.Language.SPARK) {
      return scope;
    }
    List<FunctionCallContext> calls = new ArrayList<>();
    Stream.of(select.groupBy(), select.selectClause())
        .filter(Objects::nonNull)
        .forEach(clause -> collectCalls(clause, calls));
    if (calls.stream().map(ParserRuleContext::getText).map(Syntax::foldCase).distinct().count()
        > 1) {
      throw SqlException.createInvalid(calls.getLast(), "A SELECT can have only one time window");
    }
    return calls.isEmpty()
        ? scope
        : new Scope(
            outerScope,
            new TimeWindows(queries, select, calls.getFirst(), scope, outerScope).bindWindow());
  }

  /** The window is the last column of the input. */
  static Expression findColumn(Scope scope, FunctionCallContext call) {
    NamedColumn column = Iterables.getLast(scope.getInput().columns(), null);
    if (column == null || !column.name().equals(TableReferences.getFunctionName(call))) {
      throw SqlException.createUnsupported(
          call, "A time window outside GROUP BY and the select list");
    }
    return column.getValue();
  }

  /** Returns the last time that belongs to {@code window}. */
  static Expression bindLastTime(ExpressionBinder binder, Expression window) {
    return InlinedCalls.bindTemplate(
        binder, "w.`end` - INTERVAL 1 MICROSECOND", Map.of("w", window));
  }

  private static void collectCalls(ParserRuleContext node, List<FunctionCallContext> calls) {
    if (node instanceof FunctionCallContext call && isWindowCall(call)) {
      calls.add(call);
    } else if (!(node instanceof QueryContext)) {
      node.getRuleContexts(ParserRuleContext.class).forEach(child -> collectCalls(child, calls));
    }
  }

  private Relation bindWindow() {
    String name = TableReferences.getFunctionName(call);
    List<ExpressionContext> arguments = Syntax.getPositionalArguments(call.arguments());
    if (arguments.size() < 2 || arguments.size() > (name.equals("window") ? 4 : 2)) {
      throw SqlException.createInvalid(
          call,
          "Expected window(time, duration [, slide [, offset]]) or session_window(time, gap)");
    }
    addValue("time", binder -> binder.bindExpression(arguments.getFirst()));
    if (getValue("time").type() instanceof StructType) {
      addValue("time", binder -> bindLastTime(binder, getValue("time")));
    }
    boolean isLocal = getValue("time").type().equals(Type.TIMESTAMP);
    // A local time counts from the epoch as if it were UTC.
    addValue(
        "time",
        _ ->
            isLocal
                ? SpecialForms.createCast(getValue("time"), Type.TIMESTAMPTZ)
                : state.getDialect().coerce(getValue("time"), Type.TIMESTAMPTZ));
    addTemplate("t", "unix_micros(time)");
    addFilter(binder -> InlinedCalls.bindTemplate(binder, "t IS NOT NULL", values));
    if (name.equals("window")) {
      addFixedWindows(arguments.stream().skip(1).map(this::evaluateMicros).toList());
    } else {
      addSessions(arguments.getLast());
    }
    var localType =
        new StructType(
            List.of(new Field("start", Type.TIMESTAMP), new Field("end", Type.TIMESTAMP)));
    addValue(
        "window",
        _ -> isLocal ? SpecialForms.createCast(getValue("window"), localType) : getValue("window"));
    List<NamedColumn> columns =
        new ArrayList<>(
            Lists.filter(rows.columns(), column -> !column.name().equalsIgnoreCase(name)));
    if (select.groupBy() == null
        && select.selectClause().selectItem().stream()
            .anyMatch(StarItemContext.class::isInstance)) {
      throw SqlException.createUnsupported(call, "A time window beside *");
    }
    state.getNullability().recordValue(getValue("window"), () -> Nullability.of(isSliding));
    columns.add(NamedColumn.of(name, getValue("window")));
    return new Relation(rows.plan(), columns, List.of());
  }

  private void addFixedWindows(List<Long> durations) {
    long length = durations.getFirst();
    long slide = durations.size() > 1 ? durations.get(1) : length;
    long offset = durations.size() > 2 ? durations.get(2) : 0;
    if (slide <= 0
        || slide > length
        || Math.abs(offset) >= slide
        || length / slide > MAX_OVERLAP_COUNT) {
      throw SqlException.createInvalid(
          call,
          "A window requires |offset| < slide <= duration, and at most %d slides in its duration"
              .formatted(MAX_OVERLAP_COUNT));
    }
    addTemplate("first", "t - pmod(t - %dL, %dL)".formatted(offset, slide));
    isSliding = slide < length;
    if (isSliding) {
      Relation slides =
          queries.bindQuery(
              ((QueryStatementContext)
                      StatementParser.parseStatement(
                          "SELECT id FROM range(%d)".formatted(Math.ceilDiv(length, slide)),
                          state.getOptions()))
                  .query(),
              Scope.createEmpty(null));
      rows =
          rows.withPlan(
              new JoinBinder(queries, outerScope, rows, _ -> slides).bindCrossJoin().plan());
      values.put("slide", slides.getValues().getFirst());
      addTemplate("first", "first - slide * %dL".formatted(slide));
      addFilter(
          binder -> InlinedCalls.bindTemplate(binder, "t < first + %dL".formatted(length), values));
    }
    addTemplate("window", BOUNDS.formatted("first + %dL".formatted(length)));
  }

  /** A session is formed from the rows that pass WHERE and have equal values of the other keys. */
  private void addSessions(ExpressionContext gap) {
    boolean isConstant = Syntax.findNodes(gap, ColumnReferenceContext.class).isEmpty();
    if (select.groupBy() == null || (isConstant && evaluateMicros(gap) <= 0)) {
      throw SqlException.createInvalid(
          call, "session_window belongs in GROUP BY, and requires a positive gap");
    }
    addFilter(binder -> binder.bindCondition(select.where));
    if (isConstant) {
      addTemplate("expiry", "t + %dL".formatted(evaluateMicros(gap)));
    } else {
      addValue("gap", binder -> binder.bindExpression(gap));
      addTemplate(
          "expiry",
          getValue("gap").type().equals(Type.VARCHAR)
              ? "unix_micros(time + CAST(gap AS INTERVAL))"
              : "unix_micros(time + gap)");
      addFilter(binder -> InlinedCalls.bindTemplate(binder, "expiry > t", values));
    }
    var keys = new StringJoiner(", ", "PARTITION BY ", "").add("0");
    for (GroupingElementContext element : select.groupBy().groupingElement()) {
      if (!(element instanceof SimpleGroupingContext key)
          || Syntax.unwrapExpression(key.expression()) instanceof NumberLiteralContext) {
        throw SqlException.createUnsupported(
            element, "A position or a grouping set beside session_window");
      } else if (!Syntax.unwrapExpression(key.expression()).equals(call)) {
        String keyName = "key" + values.size();
        addValue(keyName, binder -> binder.bindExpression(key.expression()));
        keys.add(keyName);
      }
    }
    addTemplate(
        "previous",
        "max(expiry) OVER (%s ORDER BY t ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)"
            .formatted(keys));
    addTemplate("first", "max(if(t <= previous, NULL, t)) OVER (%s ORDER BY t)".formatted(keys));
    addTemplate("latest", "max(expiry) OVER (%s, first)".formatted(keys));
    addTemplate("window", BOUNDS.formatted("latest"));
  }

  private long evaluateMicros(ExpressionContext syntax) {
    var binder = new ExpressionBinder(queries, new Scope(null, rows));
    Expression value = ConstantFolder.foldConstants(binder.bindExpression(syntax));
    if (value instanceof Literal text
        && text.type().equals(Type.VARCHAR)
        && text.text().matches("[\\w\\s.+-]+")) {
      value =
          InlinedCalls.bindTemplate(
              binder,
              "INTERVAL '%s'".formatted(text.text().replaceFirst("(?i)^\\s*interval", "")),
              Map.of());
    }
    if (ConstantFolder.foldConstants(value) instanceof Literal literal
        && literal.getValue() instanceof Interval interval
        && interval.months() == 0) {
      return interval.days() * Interval.MICROS_PER_DAY + interval.micros();
    }
    throw SqlException.createUnsupported(
        syntax, "A duration of a window that is no constant interval, or has months,");
  }

  private Expression getValue(String name) {
    return Objects.requireNonNull(values.get(name));
  }

  private void addTemplate(String name, String text) {
    addValue(name, binder -> InlinedCalls.bindTemplate(binder, text, values));
  }

  private void addValue(String name, Function<ExpressionBinder, Expression> valueBinder) {
    extendPlan(valueBinder, (builder, value) -> values.put(name, builder.computeColumn(value)));
  }

  private void addFilter(Function<ExpressionBinder, Expression> conditionBinder) {
    extendPlan(conditionBinder, PlanBuilder::addFilter);
  }

  private void extendPlan(
      Function<ExpressionBinder, Expression> valueBinder,
      BiConsumer<PlanBuilder, Expression> step) {
    var scope = new Scope(outerScope, rows);
    Expression value = valueBinder.apply(new ExpressionBinder(queries, scope));
    var builder = new PlanBuilder(state, scope);
    new WindowPlanner(builder).addWindows(scope, List.of());
    step.accept(builder, value);
    rows = rows.withPlan(builder.getPlan());
  }
}

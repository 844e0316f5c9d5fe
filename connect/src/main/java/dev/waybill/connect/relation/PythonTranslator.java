package dev.waybill.connect.relation;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.google.gson.Gson;
import com.google.protobuf.Message;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.connect.session.Messages;
import dev.waybill.connect.session.Session;
import dev.waybill.connect.session.SessionConfig;
import dev.waybill.connect.session.StatementRunner;
import dev.waybill.connect.type.DataTypes;
import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SqlText;
import dev.waybill.sql.frontend.binder.PythonCallBinder;
import dev.waybill.sql.frontend.parser.SqlParser.ArgumentContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.apache.spark.connect.proto.CoGroupMap;
import org.apache.spark.connect.proto.CommonInlineUserDefinedFunction;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.GroupMap;
import org.apache.spark.connect.proto.MapPartitions;
import org.apache.spark.connect.proto.PythonUDF;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.RepartitionByExpression;
import org.apache.spark.connect.proto.Sort;

/**
 * Translates the uses of Python functions. The code and the calling convention of each become an
 * object of the session, which the SQL names. A function over groups receives each as a list.
 */
public record PythonTranslator(Translation translation) {
  /** The values of PySpark's {@code PythonEvalType} with a result per row, and per group. */
  private static final Set<Integer> SCALAR_TYPES = Set.of(100, 101, 200, 204, 250, 251);

  private static final Set<Integer> AGGREGATE_TYPES = Set.of(202, 252);
  private static final int DEFAULT_PARTITION_COUNT = 200;
  private static final Pattern WORKER_PROPERTY =
      Pattern.compile("spark\\.sql\\.(session\\.timeZone|execution\\.(pandas|pyspark)\\..*)");
  private static final String BATCH_SIZE_PROPERTY = "spark.sql.execution.arrow.maxRecordsPerBatch";

  /** Makes {@code function} available to SQL text, where it hides a built-in one of its name. */
  public static void registerFunction(
      StatementRunner runner, CommonInlineUserDefinedFunction function) {
    var _ = DataTypes.decodeType(getCode(function).getOutputType());
    String objectId = runner.getSession().putObject(function.toByteArray());
    runner
        .getSession()
        .applyOperation(
            runner.getOperationId(),
            record -> record.putFunctionIds(Syntax.foldCase(function.getFunctionName()), objectId));
  }

  Optional<CommonInlineUserDefinedFunction> findFunction(String name) {
    Session session = translation.getRunner().getSession();
    return Optional.ofNullable(session.getRecord().getFunctionIdsMap().get(Syntax.foldCase(name)))
        .map(objectId -> {
          translation.getViews().addDependency(objectId);
          return Messages.parseMessage(
              CommonInlineUserDefinedFunction.parser(), session.readObject(objectId));
        });
  }

  static boolean isAggregate(CommonInlineUserDefinedFunction function) {
    return AGGREGATE_TYPES.contains(getCode(function).getEvalType());
  }

  Term translateCall(
      ExpressionTranslator expressions,
      CommonInlineUserDefinedFunction function,
      List<Expression> arguments) {
    Optional<Term> added =
        isAggregate(function)
            ? expressions.addAggregate(inner -> translateCall(inner, function, arguments))
            : Optional.empty();
    return added.orElseGet(() -> {
      Term call = composeCall(expressions, function, arguments, UnaryOperator.identity());
      return isAggregate(function) ? call.withTrait(Term.Trait.AGGREGATE, true) : call;
    });
  }

  /** {@code listWrapper} adds the window to the SQL that collects the rows. */
  Term translateWindowCall(
      ExpressionTranslator expressions,
      CommonInlineUserDefinedFunction function,
      UnaryOperator<String> listWrapper) {
    if (!isAggregate(function)) {
      throw Refusals.createInvalid(
          "UNSUPPORTED_EXPR_FOR_WINDOW", function.getFunctionName() + " is not an aggregate");
    }
    return composeCall(expressions, function, function.getArgumentsList(), listWrapper);
  }

  private Term composeCall(
      ExpressionTranslator expressions,
      CommonInlineUserDefinedFunction function,
      List<Expression> arguments,
      UnaryOperator<String> listWrapper) {
    List<Term> values = new ArrayList<>();
    List<String> keywords = new ArrayList<>();
    for (Expression argument : arguments) {
      String keyword = argument.getNamedArgumentExpression().getKey();
      for (Term value :
          expressions.translateTerms(
              List.of(
                  keyword.isEmpty()
                      ? argument
                      : argument.getNamedArgumentExpression().getValue()))) {
        values.add(keyword.isEmpty() ? value : value.withLabel(keyword + " => " + value.label()));
        keywords.add(keyword);
      }
    }
    return Term.compose(
        formatCall(function, Lists.map(values, Term::sql), keywords, listWrapper),
        function.getFunctionName() + "(" + Term.joinLabels(values) + ")",
        values);
  }

  /**
   * Returns the SQL of {@code call}, if it names a registered function. {@code formatter}
   * translates an argument.
   */
  Optional<String> replaceCall(
      FunctionCallContext call, Function<ParserRuleContext, String> formatter) {
    return findFunction(Syntax.getIdentifier(call.functionName()))
        .map(function -> {
          List<ArgumentContext> arguments = Syntax.getArguments(call.arguments());
          if (call.over() != null
              || call.DISTINCT() != null
              || call.filterClause() != null
              || arguments.stream().anyMatch(argument -> argument.expression() == null)) {
            throw Refusals.createUnsupported(
                "The Python function %s with OVER, DISTINCT, FILTER or a star"
                    .formatted(function.getFunctionName()));
          }
          return formatCall(
              function,
              Lists.map(arguments, argument -> formatter.apply(argument.expression())),
              Lists.map(
                  arguments,
                  argument ->
                      argument.label() == null ? "" : Syntax.getIdentifier(argument.label())),
              UnaryOperator.identity());
        });
  }

  /** A partition that the job has requested is a group. Otherwise each task is a partition. */
  Frame translateMap(MapPartitions map) {
    if (map.getIsBarrier()) {
      throw Refusals.createUnsupported("Barrier execution");
    }
    Sort sort = map.getInput().getSort();
    Relation partitions =
        map.getInput().hasSort() && !sort.getIsGlobal() ? sort.getInput() : map.getInput();
    if (partitions.hasRepartitionByExpression()
        && partitions.getRepartitionByExpression().getPartitionExprsList().stream()
            .noneMatch(Expression::hasSortOrder)) {
      RepartitionByExpression repartition = partitions.getRepartitionByExpression();
      int count =
          repartition.hasNumPartitions() ? repartition.getNumPartitions() : DEFAULT_PARTITION_COUNT;
      Expression hash = createCall("hash", repartition.getPartitionExprsList());
      Expression index =
          createCall(
              "pmod",
              List.of(
                  hash,
                  Expression.newBuilder()
                      .setLiteral(Expression.Literal.newBuilder().setInteger(count))
                      .build()));
      return translateGroups(map.getFunc(), List.of(map.getInput()), List.of(List.of(index)));
    } else if (partitions.getRepartition().getNumPartitions() == 1) {
      return translateGroups(map.getFunc(), List.of(map.getInput()), List.of(List.of()));
    } else if (arrangesPartitions(map.getInput())) {
      throw Refusals.createUnsupported(
          "mapInPandas or mapInArrow after a sort, or after a repartition that is not its direct input,");
    }
    Frame input = translation.translateRelation(map.getInput());
    return addStreamCall(
        input.block(),
        map.getFunc(),
        input.getColumns(),
        Map.of("column_names", List.of(input.getNames())));
  }

  private static Expression createCall(String name, List<Expression> arguments) {
    return Expression.newBuilder()
        .setUnresolvedFunction(
            Expression.UnresolvedFunction.newBuilder()
                .setFunctionName(name)
                .addAllArguments(arguments))
        .build();
  }

  /** Returns whether a function over the partitions of {@code relation} may rely on their rows. */
  private static boolean arrangesPartitions(Relation relation) {
    return switch (relation.getRelTypeCase()) {
      case SORT, REPARTITION_BY_EXPRESSION -> true;
      case REPARTITION ->
          relation.getRepartition().getNumPartitions() == 1
              || (!relation.getRepartition().getShuffle()
                  && arrangesPartitions(relation.getRepartition().getInput()));
      case AGGREGATE, GROUP_MAP, DEDUPLICATE, RELTYPE_NOT_SET -> false;
      default -> {
        var operator =
            (Message)
                relation.getField(
                    Relation.getDescriptor()
                        .findFieldByNumber(relation.getRelTypeCase().getNumber()));
        var inputField = operator.getDescriptorForType().findFieldByName("input");
        yield inputField != null
            && operator.getField(inputField) instanceof Relation input
            && arrangesPartitions(input);
      }
    };
  }

  Frame translateGroupMap(GroupMap map) {
    if (map.hasStateSchema() || map.hasTransformWithStateInfo()) {
      throw Refusals.createUnsupported("Structured Streaming");
    }
    return translateGroups(
        map.getFunc(), List.of(map.getInput()), List.of(map.getGroupingExpressionsList()));
  }

  Frame translateCoGroupMap(CoGroupMap map) {
    if (map.getInputGroupingExpressionsCount() != map.getOtherGroupingExpressionsCount()) {
      throw Refusals.createInvalid(
          "INVALID_COGROUP", "The inputs of cogroup have different numbers of keys");
    }
    return translateGroups(
        map.getFunc(),
        List.of(map.getInput(), map.getOther()),
        List.of(map.getInputGroupingExpressionsList(), map.getOtherGroupingExpressionsList()));
  }

  /** Unites the inputs, each with its keys and columns as a struct, and collects those by key. */
  private Frame translateGroups(
      CommonInlineUserDefinedFunction function,
      List<Relation> inputs,
      List<List<Expression>> groupings) {
    List<QueryBlock> blocks = new ArrayList<>();
    List<String> branches = new ArrayList<>();
    List<List<String>> columnNames = new ArrayList<>();
    Set<Column> usedColumns = new HashSet<>();
    int keyCount = 0;
    for (int index = 0; index < inputs.size(); index++) {
      Frame input = translation.translateRelation(inputs.get(index));
      List<Term> keys = translation.createTranslator(input).translateTerms(groupings.get(index));
      keyCount = keys.size();
      Frame rows = translation.projectTerms(input, concatenate(keys, input.getTerms()));
      List<String> values = Lists.map(rows.getColumns(), Column::sql);
      List<String> structs = new ArrayList<>(Collections.nCopies(inputs.size(), "NULL"));
      structs.set(index, formatRow(values));
      blocks.add(rows.block());
      usedColumns.addAll(rows.getColumns());
      branches.add(
          "SELECT %s FROM %s"
              .formatted(
                  String.join(", ", concatenate(values.subList(0, keyCount), structs)),
                  rows.block().getName()));
      columnNames.add(rows.getNames());
    }
    List<Column> keys =
        Stream.generate(() -> translation.createColumn("key")).limit(keyCount).toList();
    List<Column> structs = Lists.map(inputs, _ -> translation.createColumn("row"));
    QueryBlock union =
        translation
            .createSourceBlock(
                "(" + String.join(" UNION ALL ", branches) + ")",
                concatenate(keys, structs),
                blocks)
            .useColumns(usedColumns);
    QueryBlock groups =
        translation
            .createBlock(QueryBlock.Kind.CLOSED, union.getName(), List.of(union), List.of())
            .addClause("GROUP BY " + (keys.isEmpty() ? "()" : QueryBlock.joinNames(keys)), keys);
    List<Column> lists =
        Lists.map(
            structs,
            struct -> {
              Column list = translation.createColumn("group");
              groups.addItem(
                  new QueryBlock.Item(
                      "collect_list(" + struct.sql() + ")", List.of(list), Set.of(struct)));
              return list;
            });
    return addStreamCall(
        groups, function, lists, Map.of("column_names", columnNames, "key_count", keyCount));
  }

  private Frame addStreamCall(
      QueryBlock input,
      CommonInlineUserDefinedFunction function,
      List<Column> arguments,
      Map<String, Object> convention) {
    DataType schema = getCode(function).getOutputType();
    if (!(decodeResultType(schema) instanceof StructType type)) {
      throw Refusals.createInvalid(
          "INVALID_SCHEMA",
          "The schema of %s must be a struct".formatted(function.getFunctionName()));
    }
    Attribute row = translation.createAttribute("row");
    String sql =
        formatSql(
            PythonCallBinder.STREAM_NAME, function, convention, Lists.map(arguments, Column::sql));
    QueryBlock block =
        translation
            .createBlock(QueryBlock.Kind.CLOSED, input.getName(), List.of(input), List.of())
            .addItem(
                new QueryBlock.Item(
                    SqlText.declareNullability(sql, "!"),
                    List.of(row.column()),
                    Set.copyOf(arguments)));
    return translation
        .projectTerms(
            Frame.create(block, List.of(row), List.of()),
            Lists.map(
                schema.hasStruct() && schema.getStruct().getFieldsCount() == 0
                    ? List.of()
                    : type.fields(),
                field ->
                    Scope.selectField(Term.ofAttribute(row), field.name()).withName(field.name())))
        .withRole(Frame.Role.OPAQUE);
  }

  private String formatCall(
      CommonInlineUserDefinedFunction function,
      List<String> values,
      List<String> keywords,
      UnaryOperator<String> listWrapper) {
    if (isAggregate(function)) {
      return formatSql(
          PythonCallBinder.ROW_WISE_NAME,
          function,
          Map.of(
              "keywords",
              keywords,
              "key_count",
              0,
              "column_names",
              List.of(listFieldNames(values))),
          List.of(listWrapper.apply("collect_list(" + formatRow(values) + ")")));
    } else if (!SCALAR_TYPES.contains(getCode(function).getEvalType())) {
      throw Refusals.createUnsupported(
          "In an expression, the Python function %s of evaluation type %d"
              .formatted(function.getFunctionName(), getCode(function).getEvalType()));
    }
    return formatSql(
        PythonCallBinder.ROW_WISE_NAME, function, Map.of("keywords", keywords), values);
  }

  /**
   * A definition has a line with the object id of each added file, an empty line, a line of JSON,
   * and the pickled function.
   */
  private String formatSql(
      String sqlName,
      CommonInlineUserDefinedFunction function,
      Map<String, Object> convention,
      List<String> values) {
    Session session = translation.getRunner().getSession();
    PythonUDF code = getCode(function);
    Map<String, String> properties = SessionConfig.listProperties(session);
    Map<String, String> fileIds = new TreeMap<>(session.getRecord().getPythonFileIdsMap());
    Map<String, Object> definition = new TreeMap<>(convention);
    definition.put("eval_type", code.getEvalType());
    definition.put("python_version", code.getPythonVer());
    definition.put("config", Maps.filterKeys(properties, WORKER_PROPERTY.asMatchPredicate()::test));
    definition.put(
        "max_row_count",
        Math.max(0, Integer.parseInt(properties.getOrDefault(BATCH_SIZE_PROPERTY, "0"))));
    definition.put("file_names", fileIds.keySet());
    String text =
        String.join("", Lists.map(fileIds.values(), id -> id + "\n"))
            + "\n"
            + new Gson().toJson(definition)
            + "\n";
    String key =
        translation.putDefinition(
            Bytes.concat(text.getBytes(UTF_8), code.getCommand().toByteArray()));
    // Equal calls are evaluated once, so each call of a nondeterministic function has its own name.
    String name =
        function.getFunctionName()
            + (function.getDeterministic() ? "" : translation.createSuffix());
    List<String> header =
        List.of(
            SqlText.quoteString(key),
            SqlText.quoteString(name),
            SqlText.formatCast("NULL", decodeResultType(code.getOutputType())));
    return SqlText.declareParts(
        sqlName + "(" + String.join(", ", concatenate(header, values)) + ")", code.getOutputType());
  }

  /** {@code foreach} declares a struct without fields, which SQL lacks, and returns no row. */
  private static Type decodeResultType(DataType type) {
    return type.hasStruct() && type.getStruct().getFieldsCount() == 0
        ? new StructType(List.of(new Field("unused", Type.BOOLEAN)))
        : DataTypes.decodeType(type);
  }

  private static String formatRow(List<String> values) {
    return SqlText.formatStruct(listFieldNames(values), values);
  }

  private static List<String> listFieldNames(List<String> values) {
    return IntStream.range(0, values.size()).mapToObj(index -> "_" + index).toList();
  }

  private static PythonUDF getCode(CommonInlineUserDefinedFunction function) {
    if (!function.hasPythonUdf()) {
      throw Refusals.createUnsupported("The Java or Scala function " + function.getFunctionName());
    }
    return function.getPythonUdf();
  }
}

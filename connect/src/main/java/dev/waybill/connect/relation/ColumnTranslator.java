package dev.waybill.connect.relation;

import com.google.common.collect.Streams;
import dev.waybill.common.type.Type;
import dev.waybill.connect.type.DataTypes;
import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SqlText;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.Drop;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.Project;
import org.apache.spark.connect.proto.ToDF;
import org.apache.spark.connect.proto.ToSchema;
import org.apache.spark.connect.proto.Unpivot;
import org.apache.spark.connect.proto.WithColumns;
import org.apache.spark.connect.proto.WithColumnsRenamed;

/** Translates the operators that select, compute and rename columns. */
record ColumnTranslator(Translation translation) {
  Frame translateProject(Project project) {
    Frame input =
        project.hasInput()
            ? translation.translateRelation(project.getInput())
            : new SourceTranslator(translation).createSingleRow();
    List<Attribute> aliases = new ArrayList<>();
    List<Attribute> outputs = new ArrayList<>();
    var projection = new Projection(translation, input);
    for (Expression expression : project.getExpressionsList()) {
      Scope scope = translation.createScope(input).withAliases(List.copyOf(aliases));
      for (SelectItem item :
          new ExpressionTranslator(translation, scope).translateOutputs(expression)) {
        if (item.term().has(Term.Trait.AGGREGATE)) {
          return new AggregateTranslator(translation)
              .aggregateAllRows(input, project.getExpressionsList());
        }
        List<Attribute> attributes = projection.addItem(item);
        outputs.addAll(attributes);
        aliases.addAll(item.aliases().isEmpty() ? List.of() : attributes);
      }
    }
    return translation.getSorter().sortByWindow(projection.createFrame(outputs));
  }

  Frame translateWithColumns(WithColumns withColumns) {
    Frame input = translation.translateRelation(withColumns.getInput());
    translation.createScope(input).indirectReads().isResolvedLate = true;
    List<Attribute> added = new ArrayList<>();
    List<Attribute> outputs = new ArrayList<>(input.attributes());
    var projection = new Projection(translation, input);
    for (Expression.Alias alias : withColumns.getAliasesList()) {
      SelectItem item =
          new ExpressionTranslator(
                  translation, translation.createScope(input).withAliases(List.copyOf(added)))
              .translateAlias(alias);
      String name = item.getOnlyName();
      if (Scope.findAttribute(added, name).isPresent()) {
        throw Refusals.createInvalid(
            "COLUMN_ALREADY_EXISTS", "withColumns has the name %s twice".formatted(name));
      }
      if (outputs.stream().noneMatch(output -> output.hasName(name))) {
        outputs.addAll(projection.addItem(item));
      } else {
        outputs.replaceAll(
            output -> output.hasName(name) ? projection.addItem(item).getFirst() : output);
      }
      added.add(Lists.filter(outputs, output -> output.hasName(name)).getFirst());
    }
    return translation.getSorter().sortByWindow(projection.createFrame(outputs));
  }

  Frame translateRenaming(WithColumnsRenamed renaming) {
    Frame input = translation.translateRelation(renaming.getInput());
    List<Attribute> outputs = new ArrayList<>(input.attributes());
    for (WithColumnsRenamed.Rename rename : renaming.getRenamesList()) {
      outputs.replaceAll(output ->
          output.hasName(rename.getColName())
              ? translation.createAlias(output, rename.getNewColName())
              : output);
    }
    return input.derive(input.block(), outputs);
  }

  Frame translateNames(ToDF names) {
    Frame input = translation.translateRelation(names.getInput());
    if (names.getColumnNamesCount() != input.attributes().size()) {
      throw Refusals.createInvalid(
          "ASSIGNMENT_ARITY_MISMATCH",
          "%d names were given for the columns %s"
              .formatted(names.getColumnNamesCount(), input.getNames()));
    }
    return input.derive(
        input.block(),
        Streams.zip(
                input.attributes().stream(),
                names.getColumnNamesList().stream(),
                translation::createAlias)
            .toList());
  }

  Frame translateSchema(ToSchema target) {
    Frame input = translation.translateRelation(target.getInput());
    List<Type> types = translation.describeAttributes(input);
    var projection = new Projection(translation, input);
    List<Attribute> outputs = new ArrayList<>();
    for (DataType.StructField field : target.getSchema().getStruct().getFieldsList()) {
      Type type = DataTypes.decodeType(field.getDataType());
      Attribute source = Scope.findAttribute(input.attributes(), field.getName()).orElse(null);
      Term value = Term.compose(SqlText.formatCast("NULL", type), "", List.of());
      if (source != null) {
        Type sourceType = types.get(input.attributes().indexOf(source));
        if (sourceType.equals(Type.VARCHAR) && !type.equals(Type.VARCHAR)) {
          throw Refusals.createInvalid(
              "INVALID_COLUMN_OR_FIELD_DATA_TYPE",
              "The string column %s cannot become %s"
                  .formatted(field.getName(), DataTypes.formatType(type)));
        }
        String aligned =
            StructEditor.alignFields(translation, source.column().sql(), sourceType, type);
        value =
            Term.compose(SqlText.formatCast(aligned, type), "", List.of(Term.ofAttribute(source)));
      } else if (!field.getNullable()) {
        throw translation.createScope(input).createUnresolvedError(List.of(field.getName()));
      }
      String nullability =
          DataTypes.decodeNullability(field.getDataType(), field.getNullable()).formatText();
      outputs.add(
          projection
              .addTerm(
                  Term.compose(
                      SqlText.declareNullability(value.sql(), nullability),
                      field.getName(),
                      List.of(value)))
              .withMetadata(field.getMetadata()));
    }
    return projection.createFrame(outputs);
  }

  /** A name drops every column that has it, and an unknown column is ignored. */
  Frame translateDrop(Drop drop) {
    Frame input = translation.translateRelation(drop.getInput());
    Set<Integer> droppedIds =
        drop.getColumnsList().stream()
            .filter(Expression::hasUnresolvedAttribute)
            .flatMap(column ->
                translation
                    .createTranslator(input)
                    .findAttribute(column.getUnresolvedAttribute())
                    .stream())
            .flatMap(term -> Stream.ofNullable(term.attribute()))
            .map(Attribute::id)
            .collect(Collectors.toSet());
    return input.derive(
        input.block(),
        Lists.filter(
            input.attributes(),
            attribute ->
                !droppedIds.contains(attribute.id())
                    && drop.getColumnNamesList().stream().noneMatch(attribute::hasName)));
  }

  Frame translateUnpivot(Unpivot unpivot) {
    Frame input = translation.translateRelation(unpivot.getInput());
    ExpressionTranslator expressions = translation.createTranslator(input);
    List<Term> ids = expressions.translateTerms(unpivot.getIdsList());
    Set<Column> idColumns = Term.collectColumns(ids);
    List<Term> values =
        unpivot.hasValues()
            ? expressions.translateTerms(unpivot.getValues().getValuesList())
            : Lists.filter(input.getTerms(), term -> !idColumns.containsAll(term.columns()));
    if (values.isEmpty()) {
      throw Refusals.createInvalid(
          "UNPIVOT_REQUIRES_VALUE_COLUMNS", "unpivot requires at least one value column");
    }
    var projection = new Projection(translation, input);
    List<Attribute> outputs = new ArrayList<>(Lists.map(ids, projection::addTerm));
    // Spark takes an id in another spelling for a product of this operator. If an earlier one has
    // produced it too, it gives every output a new identity.
    List<Integer> respelledIds =
        ids.stream()
            .flatMap(id -> Stream.ofNullable(id.attribute()))
            .filter(id -> !input.attributes().contains(id))
            .map(Attribute::id)
            .toList();
    if (respelledIds.stream().anyMatch(translation.getExpandedAttributeIds()::contains)) {
      outputs.replaceAll(
          id -> translation.createAlias(id, id.name()).withQualifier(id.qualifier()));
      respelledIds = Lists.map(outputs, Attribute::id);
    }
    translation.getExpandedAttributeIds().addAll(respelledIds);
    List<List<String>> rows =
        Lists.map(values, value -> List.of(SqlText.quoteString(value.name()), value.sql()));
    outputs.addAll(
        projection.addRows(
            rows, values, List.of(unpivot.getVariableColumnName(), unpivot.getValueColumnName())));
    outputs
        .subList(ids.size(), outputs.size())
        .forEach(output -> translation.getExpandedAttributeIds().add(output.id()));
    return projection.createFrame(outputs).withRole(Frame.Role.OPAQUE);
  }
}

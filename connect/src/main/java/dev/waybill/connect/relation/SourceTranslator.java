package dev.waybill.connect.relation;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SqlText;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import java.util.Set;
import org.apache.spark.connect.proto.Range;
import org.apache.spark.connect.proto.Read;
import org.apache.spark.connect.proto.UnresolvedTableValuedFunction;

/** Translates the relations that have no input. */
record SourceTranslator(Translation translation) {
  Frame translateRead(Read read) {
    if (read.getIsStreaming()) {
      throw Refusals.createUnsupported("Structured Streaming");
    } else if (read.hasDataSource()) {
      return translateFiles(read.getDataSource());
    } else if (read.getNamedTable().getOptionsCount() > 0) {
      throw Refusals.createUnsupported(
          "Reading a table with the options " + read.getNamedTable().getOptionsMap().keySet());
    }
    return readTable(read.getNamedTable().getUnparsedIdentifier());
  }

  Frame readTable(String name) {
    List<String> nameParts = SqlText.splitName(name.strip());
    return translation
        .getViews()
        .findView(nameParts)
        .map(view -> view.withQualifier(nameParts))
        .orElseGet(() ->
            createNamedFrame(SqlText.quoteTableName(name))
                .withQualifier(qualifyTableName(nameParts)));
  }

  Frame translateRange(Range range) {
    Attribute id = translation.createAttribute("id");
    translation.recordType(id.column(), Type.BIGINT);
    String table =
        "range(%dL, %dL, %dL, %d)"
            .formatted(
                range.getStart(),
                range.getEnd(),
                range.getStep(),
                range.hasNumPartitions() ? range.getNumPartitions() : 1);
    return Frame.create(
        translation
            .createSourceBlock(table, List.of(id.column()), List.of())
            .setFewLocalRows(
                ((double) range.getEnd() - range.getStart()) / range.getStep()
                    <= Batch.MAX_ROW_COUNT),
        List.of(id),
        List.of());
  }

  Frame translateTableFunction(UnresolvedTableValuedFunction function) {
    List<Term> arguments =
        translation.createTranslator().translateTerms(function.getArgumentsList());
    String table =
        CallTranslator.formatName(Syntax.foldCase(function.getFunctionName()))
            + "("
            + Term.joinSql(arguments)
            + ")";
    return createPositionalFrame(table, List.of(), Term.collectColumns(arguments));
  }

  /** Returns the frame with one row and no column. */
  Frame createSingleRow() {
    return Frame.create(
        translation.createBlock(QueryBlock.Kind.EXTENSIBLE, "", List.of(), List.of()),
        List.of(),
        List.of());
  }

  /**
   * Returns the frame of a FROM item that reads {@code inputs}, and {@code outerColumns} of an
   * enclosing query.
   */
  Frame createPositionalFrame(String table, List<QueryBlock> inputs, Set<Column> outerColumns) {
    List<Field> fields;
    if (inputs.isEmpty() && outerColumns.isEmpty()) {
      fields = translation.describeSource(table);
    } else {
      QueryBlock probe = translation.createBlock(QueryBlock.Kind.CLOSED, table, inputs, List.of());
      fields =
          translation.describeItems(
              probe.addItem(QueryBlock.Item.ALL_COLUMNS).useColumns(outerColumns), "*", Set.of());
    }
    List<Attribute> attributes = Lists.map(fields, this::createAttribute);
    return Frame.create(
        translation
            .createSourceBlock(table, Lists.map(attributes, Attribute::column), inputs)
            .useColumns(outerColumns),
        attributes,
        List.of());
  }

  /** Selects the columns by name, so that a concurrent change of the table cannot exchange them. */
  private Frame createNamedFrame(String table) {
    List<Field> fields = translation.describeSource(table);
    if (fields.stream().map(field -> Syntax.foldCase(field.name())).distinct().count()
        < fields.size()) {
      return createPositionalFrame(table, List.of(), Set.of());
    }
    QueryBlock block = translation.createBlock(QueryBlock.Kind.CLOSED, table, List.of(), List.of());
    List<Attribute> attributes = Lists.map(fields, this::createAttribute);
    attributes.forEach(attribute ->
        block.addItem(
            new QueryBlock.Item(
                SqlText.quoteName(attribute.name()), List.of(attribute.column()), Set.of())));
    return Frame.create(block, attributes, List.of());
  }

  private Frame translateFiles(Read.DataSource source) {
    var files = new FileSource(translation, source);
    return files
        .findTableName()
        .map(this::readTable)
        .orElseGet(() -> {
          Frame frame = createNamedFrame(files.formatTable());
          frame.block().markFileOrder();
          return frame;
        });
  }

  private Attribute createAttribute(Field field) {
    Attribute attribute = translation.createAttribute(field.name());
    translation.recordType(attribute.column(), field.type());
    return attribute;
  }

  private List<String> qualifyTableName(List<String> nameParts) {
    return switch (nameParts.size()) {
      case 1 ->
          List.of(
              "spark_catalog",
              Translation.getCurrentDatabase(translation.getOptions()),
              nameParts.getFirst());
      case 2 -> concatenate(List.of("spark_catalog"), nameParts);
      default -> nameParts;
    };
  }
}

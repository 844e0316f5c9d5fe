package dev.waybill.connect.relation;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import dev.waybill.common.type.Field;
import dev.waybill.connect.type.DataTypes;
import dev.waybill.connect.type.SqlText;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.connect.proto.DataType;

/**
 * A translated DataFrame: the block that has its rows, and the names by which later operators can
 * reference them. It is the input of at most one operator, which may add items to its blocks.
 *
 * @param hidden the keys that a join by names has merged. Only a reference finds them, not a star
 * @param inputs the frames in which a column of another DataFrame, {@code df["a"]}, is searched
 * @param planId the client's id of the DataFrame, or -1
 * @param restored the {@link IndirectReads} of later operators
 */
public record Frame(
    QueryBlock block,
    List<Attribute> attributes,
    List<Attribute> hidden,
    List<Frame> inputs,
    Role role,
    long planId,
    List<Attribute> restored) {
  /** What a filter or sort can reference besides the attributes. */
  enum Role {
    OPAQUE,
    /** The attributes of the input, which a projection has dropped. */
    TRANSPARENT,
    /** Further aggregates of the input. */
    AGGREGATION
  }

  static Frame create(QueryBlock block, List<Attribute> attributes, List<Frame> inputs) {
    return new Frame(block, attributes, List.of(), inputs, Role.OPAQUE, -1, List.of());
  }

  /**
   * Returns the frame of an operator whose {@code newBlock} can pass on every column of this one.
   */
  Frame derive(QueryBlock newBlock, List<Attribute> newAttributes) {
    return new Frame(
        newBlock, newAttributes, hidden, List.of(this), Role.TRANSPARENT, -1, List.of());
  }

  Frame withBlock(QueryBlock newBlock) {
    return new Frame(newBlock, attributes, hidden, inputs, role, planId, restored);
  }

  Frame withPlanId(long newPlanId) {
    return new Frame(block, attributes, hidden, inputs, role, newPlanId, restored);
  }

  Frame withHidden(List<Attribute> newHidden) {
    return new Frame(block, attributes, newHidden, inputs, role, planId, restored);
  }

  Frame withRole(Role newRole) {
    return new Frame(block, attributes, hidden, inputs, newRole, planId, restored);
  }

  Frame withInputs(List<Frame> newInputs) {
    return new Frame(block, attributes, hidden, newInputs, role, planId, restored);
  }

  Frame addRestored(Attribute attribute) {
    return new Frame(
        block, attributes, hidden, inputs, role, planId, concatenate(restored, List.of(attribute)));
  }

  Frame withQualifier(List<String> qualifier) {
    return create(
        block,
        Lists.map(attributes, attribute -> attribute.withQualifier(qualifier)),
        List.of(this));
  }

  public List<String> getNames() {
    return Lists.map(attributes, Attribute::name);
  }

  List<Column> getColumns() {
    return Lists.map(attributes, Attribute::column);
  }

  List<Term> getTerms() {
    return Lists.map(attributes, Term::ofAttribute);
  }

  /**
   * Returns the query of the rows, with generated column names. Without attributes, it has one
   * column.
   */
  public String formatQuery() {
    return block.formatQuery(
        attributes.isEmpty() ? "1" : QueryBlock.joinNames(getColumns()), getColumns());
  }

  /** Returns the query of the rows, with the names of the attributes. */
  public String formatNamedQuery() {
    return formatNamedQuery("");
  }

  public String formatNamedQuery(String hint) {
    return block.formatQuery(
        hint
            + String.join(
                ", ",
                Lists.map(
                    attributes,
                    attribute ->
                        attribute.column().sql() + " AS " + SqlText.quoteName(attribute.name()))),
        getColumns());
  }

  /**
   * Returns the schema, given the result columns of {@link #formatQuery}. Every value is nullable.
   */
  public DataType createSchema(List<Field> resultFields) {
    List<DataType.StructField> fields = new ArrayList<>();
    for (Attribute attribute : attributes) {
      DataType.StructField.Builder field =
          DataTypes.encodeField(resultFields.get(fields.size())).toBuilder()
              .setName(attribute.name());
      fields.add(
          (attribute.metadata().isEmpty() ? field : field.setMetadata(attribute.metadata()))
              .build());
    }
    return DataTypes.createStruct(fields);
  }
}

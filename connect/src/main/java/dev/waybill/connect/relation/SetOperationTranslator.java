package dev.waybill.connect.relation;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import com.google.common.collect.Streams;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.connect.type.Refusals;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.SetOperation;

/** Translates {@code union}, {@code intersect} and {@code exceptAll}, and their variants. */
record SetOperationTranslator(Translation translation) {
  /** A chain of unions becomes one block, so that its length does not count as depth. */
  Frame translateOperation(SetOperation last) {
    Deque<SetOperation> operations = new ArrayDeque<>(List.of(last));
    while (isUnionAll(last)
        && isUnionAll(operations.getFirst().getLeftInput().getSetOp())
        && operations.getFirst().getLeftInput().getSetOp().getByName() == last.getByName()) {
      operations.addFirst(operations.getFirst().getLeftInput().getSetOp());
    }
    List<Frame> branches =
        new ArrayList<>(
            List.of(translation.translateRelation(operations.getFirst().getLeftInput())));
    operations.forEach(
        operation -> branches.add(translation.translateRelation(operation.getRightInput())));
    if (last.getByName()) {
      List<Field> fields =
          mergeFields(
              branches, Lists.map(List.copyOf(operations), SetOperation::getAllowMissingColumns));
      branches.replaceAll(branch -> alignBranch(branch, fields));
    }
    for (Frame branch : branches) {
      if (branch.attributes().size() != branches.getFirst().attributes().size()) {
        throw Refusals.createInvalid(
            "NUM_COLUMNS_MISMATCH",
            "The inputs of a set operation have the columns %s and %s"
                .formatted(branches.getFirst().getNames(), branch.getNames()));
      }
    }
    if (!isUnionAll(last) || !translation.getSorter().retainsUnionOrder(branches)) {
      return combineBranches(last, branches);
    }
    Frame union =
        combineBranches(
            last,
            IntStream.range(0, branches.size())
                .mapToObj(index -> appendPosition(branches.get(index), index))
                .toList());
    int positionIndex = union.attributes().size() - 2;
    return translation
        .getSorter()
        .sortRows(
            Frame.create(union.block(), union.attributes().subList(0, positionIndex), List.of()),
            Lists.map(
                union.getTerms().subList(positionIndex, positionIndex + 2),
                position -> new FrameSorter.Key(position, "")));
  }

  private Frame appendPosition(Frame branch, int branchIndex) {
    FrameSorter.NumberedRows rows = translation.getSorter().numberRows(branch);
    List<Term> position =
        List.of(
            Term.compose("" + branchIndex, "input", List.of()), Term.ofAttribute(rows.ordinal()));
    return translation.projectTerms(rows.frame(), concatenate(branch.getTerms(), position));
  }

  private Frame combineBranches(SetOperation last, List<Frame> branches) {
    Frame first = branches.getFirst();
    String operator =
        " "
            + last.getSetOpType().name().substring("SET_OP_TYPE_".length())
            + (last.getIsAll() ? " ALL " : " ");
    String source =
        branches.stream()
            .map(branch ->
                "SELECT %s FROM %s"
                    .formatted(
                        branch.attributes().isEmpty()
                            ? "1"
                            : QueryBlock.joinNames(branch.getColumns()),
                        branch.block().getName()))
            .collect(Collectors.joining(operator, "(", ")"));
    List<Attribute> attributes =
        IntStream.range(0, first.attributes().size())
            .mapToObj(index ->
                createOutput(
                    branches,
                    index,
                    last.getSetOpType() == SetOperation.SetOpType.SET_OP_TYPE_UNION))
            .toList();
    QueryBlock block =
        translation.createSourceBlock(
            source, Lists.map(attributes, Attribute::column), Lists.map(branches, Frame::block));
    branches.forEach(branch -> block.useColumns(branch.getColumns()));
    return Frame.create(
        block,
        attributes,
        last.getSetOpType() == SetOperation.SetOpType.SET_OP_TYPE_UNION ? List.of() : branches);
  }

  private static boolean isUnionAll(SetOperation operation) {
    return operation.getSetOpType() == SetOperation.SetOpType.SET_OP_TYPE_UNION
        && operation.getIsAll();
  }

  /**
   * In a union, an attribute that the first input has twice can have different values in the
   * others.
   */
  private Attribute createOutput(List<Frame> branches, int index, boolean isUnion) {
    List<Attribute> sources = branches.getFirst().attributes();
    Attribute source = sources.get(index);
    boolean isRepeated =
        isUnion
            && sources.subList(0, index).stream().anyMatch(earlier -> earlier.id() == source.id());
    return (isRepeated ? translation.createAlias(source, source.name()).markDuplicate() : source)
        .withColumn(translation.createColumn(source.name()));
  }

  /**
   * Returns the columns of a union by name. Their types only determine the order of struct fields.
   */
  private List<Field> mergeFields(List<Frame> branches, List<Boolean> allowsMissing) {
    Map<String, Field> fields = new LinkedHashMap<>();
    for (int index = 0; index < branches.size(); index++) {
      Frame branch = branches.get(index);
      Set<String> names =
          branch.getNames().stream().map(Syntax::foldCase).collect(Collectors.toSet());
      boolean isLenient = index == 0 || allowsMissing.get(index - 1);
      if (names.size() < branch.attributes().size()) {
        throw Refusals.createInvalid(
            "COLUMN_ALREADY_EXISTS",
            "An input of unionByName has a name twice: " + branch.getNames());
      } else if (!isLenient && !names.equals(fields.keySet())) {
        throw Refusals.createInvalid(
            "UNRESOLVED_COLUMN_AMONG_FIELD_NAMES",
            "The inputs of unionByName have the columns %s and %s"
                .formatted(fields.keySet(), branch.getNames()));
      }
      Streams.forEachPair(
          branch.getNames().stream(),
          translation.describeAttributes(branch).stream(),
          (name, type) ->
              fields.merge(
                  Syntax.foldCase(name),
                  new Field(name, type),
                  (earlier, _) ->
                      new Field(
                          earlier.name(),
                          StructEditor.mergeFields(earlier.type(), type, isLenient))));
    }
    return List.copyOf(fields.values());
  }

  private Frame alignBranch(Frame branch, List<Field> fields) {
    List<Type> types = translation.describeAttributes(branch);
    List<Term> terms = new ArrayList<>();
    for (Field field : fields) {
      Attribute source = Scope.findAttribute(branch.attributes(), field.name()).orElse(null);
      if (source == null) {
        terms.add(Term.compose("NULL", field.name(), List.of()));
      } else {
        Term value = Term.ofAttribute(source);
        String aligned =
            StructEditor.alignFields(
                translation,
                value.sql(),
                types.get(branch.attributes().indexOf(source)),
                field.type());
        terms.add(
            aligned.equals(value.sql())
                ? value
                : Term.compose(aligned, source.name(), List.of(value)));
      }
    }
    return translation.projectTerms(branch, terms);
  }
}

package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import com.google.common.primitives.Longs;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.PartitionField;
import dev.waybill.common.type.PartitionField.Transform;
import dev.waybill.common.type.SortColumn;
import dev.waybill.common.type.TableDefinition;
import dev.waybill.common.type.Type;
import dev.waybill.plan.stage.Alteration;
import dev.waybill.sql.frontend.parser.FileClauses;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.AddColumnsContext;
import dev.waybill.sql.frontend.parser.SqlParser.AddPartitionFieldContext;
import dev.waybill.sql.frontend.parser.SqlParser.AddedColumnContext;
import dev.waybill.sql.frontend.parser.SqlParser.AlterColumnsContext;
import dev.waybill.sql.frontend.parser.SqlParser.AlterationContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnChangeContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnPositionContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreateTagContext;
import dev.waybill.sql.frontend.parser.SqlParser.DataTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.DropColumnsContext;
import dev.waybill.sql.frontend.parser.SqlParser.DropPartitionFieldContext;
import dev.waybill.sql.frontend.parser.SqlParser.DropTagContext;
import dev.waybill.sql.frontend.parser.SqlParser.IdentifierContext;
import dev.waybill.sql.frontend.parser.SqlParser.PartitionFieldContext;
import dev.waybill.sql.frontend.parser.SqlParser.RedefineColumnContext;
import dev.waybill.sql.frontend.parser.SqlParser.RenameColumnContext;
import dev.waybill.sql.frontend.parser.SqlParser.ReplacePartitionFieldContext;
import dev.waybill.sql.frontend.parser.SqlParser.RestoreContext;
import dev.waybill.sql.frontend.parser.SqlParser.SetPropertiesContext;
import dev.waybill.sql.frontend.parser.SqlParser.SortItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.UnsetPropertiesContext;
import dev.waybill.sql.frontend.parser.SqlParser.WriteDistributionContext;
import dev.waybill.sql.frontend.parser.SqlParser.WriteOrderContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.TableSnapshot;
import dev.waybill.storage.table.TimeTravel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates {@code ALTER TABLE}. The steps are validated against the table's Iceberg metadata
 * later.
 */
final class AlterationBinder {
  private final QueryBinder queries;
  private final BindingState state;
  private final TableDefinition table;

  AlterationBinder(QueryBinder queries, TableDefinition table) {
    this.queries = queries;
    this.table = table;
    state = queries.getState();
  }

  List<Alteration> bindAlteration(AlterationContext syntax) {
    return switch (syntax) {
      case AddColumnsContext addition -> bindAddition(addition);
      case DropColumnsContext drop ->
          Lists.map(
              drop.name(),
              name -> new Alteration.DropColumn(Syntax.getNameParts(name), drop.EXISTS() != null));
      case RenameColumnContext rename ->
          List.of(
              new Alteration.RenameColumn(
                  Syntax.getNameParts(rename.name()),
                  TableDefinitionBinder.checkName(
                      Syntax.getIdentifier(rename.identifier()), rename)));
      case AlterColumnsContext changes ->
          changes.columnChange().stream().flatMap(change -> bindChange(change).stream()).toList();
      case SetPropertiesContext properties ->
          Lists.map(
              properties.fileOptions().tableProperty(),
              property ->
                  new Alteration.SetProperty(
                      FileClauses.getKey(property.propertyKey()), FileClauses.getValue(property)));
      case UnsetPropertiesContext properties ->
          Lists.map(
              properties.propertyKey(),
              key -> new Alteration.RemoveProperty(FileClauses.getKey(key)));
      case AddPartitionFieldContext addition ->
          List.of(bindAddedField(addition.partitionField(), addition.identifier()));
      case DropPartitionFieldContext drop -> List.of(bindDroppedField(drop.partitionField()));
      case ReplacePartitionFieldContext replacement ->
          List.of(
              bindDroppedField(replacement.partitionField(0)),
              bindAddedField(replacement.partitionField(1), replacement.identifier()));
      case WriteOrderContext order ->
          List.of(
              new Alteration.SetSortOrder(
                  order.sortItem().stream().flatMap(this::bindSortItem).toList()));
      case WriteDistributionContext _ ->
          List.of(new Alteration.SetProperty("write.distribution-mode", "hash"));
      case RedefineColumnContext column -> bindRedefinition(column);
      case CreateTagContext tag -> List.of(bindTag(tag));
      case DropTagContext drop ->
          List.of(
              new Alteration.DropTag(
                  Syntax.getIdentifier(drop.identifier()), drop.EXISTS() != null));
      default -> throw new IllegalArgumentException("Unexpected alteration: " + syntax.getClass());
    };
  }

  Alteration bindRestoration(RestoreContext syntax, String name) {
    TimeTravel target = TimeTravelBinder.bindTarget(queries, syntax.atClause());
    TableSnapshot version = state.createDescribingState().findTable(name, target).orElseThrow();
    return new Alteration.Restore(Objects.requireNonNull(version.version()).getSnapshotId());
  }

  private List<Alteration> bindAddition(AddColumnsContext syntax) {
    List<Alteration> steps = new ArrayList<>();
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    table.fields().forEach(field -> names.add(field.name()));
    for (AddedColumnContext column : syntax.addedColumn()) {
      List<String> path = Syntax.getNameParts(column.name());
      if (column.NOT() != null) {
        throw createInvalid(
            column, "An added column cannot be NOT NULL, because it is NULL in the existing rows");
      } else if (names.add(String.join(".", path))) {
        var field =
            new Field(
                TableDefinitionBinder.checkName(path.getLast(), column),
                resolveType(column.dataType()));
        steps.add(
            new Alteration.AddColumn(
                path.subList(0, path.size() - 1), field, Syntax.getComment(column.comment())));
        Optional.ofNullable(column.columnPosition())
            .ifPresent(position -> steps.add(bindPosition(path, position)));
      } else if (syntax.EXISTS() == null) {
        throw createInvalid(
            column, "The table already has a column \"%s\"".formatted(path.getLast()));
      }
    }
    return steps;
  }

  private List<Alteration> bindChange(ColumnChangeContext syntax) {
    List<String> path = Syntax.getNameParts(syntax.name());
    List<Alteration> steps = new ArrayList<>();
    if (syntax.NULL() != null && syntax.SET() != null) {
      throw createUnsupported(syntax, "SET NOT NULL, which the existing rows may violate,");
    } else if (syntax.NULL() != null) {
      steps.add(new Alteration.AllowNulls(path));
    } else if (syntax.columnPosition() != null) {
      steps.add(bindPosition(path, syntax.columnPosition()));
    } else if (syntax.dataType() != null && syntax.comment() != null) {
      throw createUnsupported(
          syntax, "Changing the type and the comment of a column in one statement");
    } else if (syntax.dataType() != null) {
      steps.add(new Alteration.WidenColumn(path, resolveType(syntax.dataType())));
    } else {
      steps.add(new Alteration.SetComment(path, Syntax.getComment(syntax.comment())));
    }
    return steps;
  }

  /** Hive's form repeats the name and the type, and may change the name or the other parts. */
  private List<Alteration> bindRedefinition(RedefineColumnContext syntax) {
    List<String> path = Syntax.getNameParts(syntax.name());
    String newName = Syntax.getIdentifier(syntax.identifier());
    Type type = resolveType(syntax.dataType());
    int index = path.size() == 1 ? table.findColumnIndex(path.getFirst()) : -1;
    if (syntax.comment() != null
        && !(index >= 0 && table.fields().get(index).type().equals(type))) {
      throw createUnsupported(
          syntax, "Changing the type and the comment of a column in one statement");
    }
    List<Alteration> steps = new ArrayList<>(List.of(new Alteration.WidenColumn(path, type)));
    if (syntax.comment() != null) {
      steps.add(new Alteration.SetComment(path, Syntax.getComment(syntax.comment())));
    }
    Optional.ofNullable(syntax.columnPosition())
        .ifPresent(position -> steps.add(bindPosition(path, position)));
    if (!newName.equalsIgnoreCase(path.getLast())) {
      steps.add(
          new Alteration.RenameColumn(path, TableDefinitionBinder.checkName(newName, syntax)));
    }
    return steps;
  }

  private Alteration bindAddedField(PartitionFieldContext field, @Nullable IdentifierContext name) {
    return new Alteration.AddPartitionField(
        bindField(field), name == null ? "" : Syntax.getIdentifier(name));
  }

  private static Alteration bindPosition(List<String> path, ColumnPositionContext position) {
    return new Alteration.MoveColumn(
        path, position.identifier() == null ? "" : Syntax.getIdentifier(position.identifier()));
  }

  private PartitionField bindField(PartitionFieldContext syntax) {
    if (syntax.dataType() != null) {
      throw createUnsupported(syntax, "A name or a type after a partition field");
    }
    return TableDefinitionBinder.bindPartitionField(table.fields(), syntax);
  }

  private Alteration bindDroppedField(PartitionFieldContext syntax) {
    return new Alteration.DropPartitionField(
        syntax.getChildCount() == 1
            ? new PartitionField(Syntax.getIdentifier(syntax.column), Transform.IDENTITY, 0)
            : bindField(syntax));
  }

  /** A parenthesized list without directions parses as one row. */
  private Stream<SortColumn> bindSortItem(SortItemContext item) {
    boolean isDescending = item.sortOrder().DESC() != null;
    boolean isNullsFirst =
        item.sortOrder().NULLS() == null ? !isDescending : item.sortOrder().FIRST() != null;
    return Syntax.getRowFields(item.expression()).stream()
        .map(key -> {
          if (!(Syntax.unwrapExpression(key) instanceof ColumnReferenceContext reference)
              || reference.name().getChildCount() > 1) {
            throw createUnsupported(key, "A sort order by anything but columns");
          }
          int index =
              TableDefinitionBinder.resolveColumn(
                  table, Syntax.getIdentifier(reference.name()), key);
          return new SortColumn(table.fields().get(index).name(), isDescending, isNullsFirst);
        });
  }

  private static Alteration bindTag(CreateTagContext syntax) {
    Long snapshotId =
        syntax.snapshot == null ? Long.valueOf(-1) : Longs.tryParse(syntax.snapshot.getText());
    if (snapshotId == null) {
      throw createInvalid(syntax, "AS OF VERSION requires the id of a snapshot");
    }
    return new Alteration.SetTag(
        Syntax.getIdentifier(syntax.identifier()),
        snapshotId,
        syntax.retention == null
            ? 0
            : WriteBinder.parseRetention(
                    syntax.retention.getText(), syntax.TIME_UNIT().getText(), syntax)
                .toMillis(),
        /* mayCreate= */ syntax.CREATE() != null,
        /* mayReplace= */ syntax.REPLACE() != null,
        /* ignoresExisting= */ syntax.EXISTS() != null);
  }

  private Type resolveType(DataTypeContext syntax) {
    return SqlException.attachPosition(
        syntax, () -> state.getExpressionRules().resolveDataType(syntax));
  }
}

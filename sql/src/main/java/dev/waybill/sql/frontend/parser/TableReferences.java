package dev.waybill.sql.frontend.parser;

import dev.waybill.common.setting.DialectOptions;
import dev.waybill.sql.frontend.parser.SqlParser.AddPartitionsContext;
import dev.waybill.sql.frontend.parser.SqlParser.CommonTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreateContext;
import dev.waybill.sql.frontend.parser.SqlParser.DescribeContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionSchemaContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.InsertDirectoryContext;
import dev.waybill.sql.frontend.parser.SqlParser.LikeClauseContext;
import dev.waybill.sql.frontend.parser.SqlParser.ModificationContext;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.SqlParser.NamedTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.RenameObjectContext;
import dev.waybill.sql.frontend.parser.SqlParser.ShowTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableQueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.TargetTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.WithContext;
import dev.waybill.storage.table.PathTable;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/** Distinguishes references to common table expressions from references to the catalog. */
public final class TableReferences {
  public static final String SCHEMA_SUFFIX = ".*";

  /** Ends the name under which the catalog stores a function, like a view. */
  public static final String FUNCTION_SUFFIX = "()";

  private static final Pattern SPARK_QUALIFIERS =
      Pattern.compile("^(spark_catalog\\.)?(default\\.(?!\\*))?");
  private static final Pattern DEFAULT_SCHEMA = Pattern.compile("^(main|public)\\.");

  private static final Pattern METADATA_TABLE =
      Pattern.compile(
          "([^.]+\\..+)\\.(snapshots|history|refs|partitions|(all_)?((data_|delete_)?files|manifests|entries)"
              + "|metadata_log_entries|position_deletes|changes|(tag|branch)_[^.]+|snapshot_id_\\d{1,19})");

  private TableReferences() {}

  /**
   * Adds the current schema to an unqualified {@code name}, and removes Spark's default qualifiers.
   */
  public static String qualifyName(String name, DialectOptions dialect) {
    String qualifiedName =
        name.contains(".")
                || PathTable.isPathName(name)
                || dialect.schema().equals(DialectOptions.DEFAULT_SCHEMA)
            ? name
            : dialect.schema() + "." + name;
    return dialect.language() == DialectOptions.Language.SPARK
        ? SPARK_QUALIFIERS.matcher(qualifiedName).replaceFirst("")
        : qualifiedName;
  }

  /** Returns the name of the catalog entry of a schema, which is also the target of its rights. */
  public static String getSchemaEntryName(NameContext schema) {
    return Syntax.getObjectName(schema) + SCHEMA_SUFFIX;
  }

  /** Returns the target of a rename. An unqualified one is in the schema of the source. */
  public static String getNewName(RenameObjectContext syntax) {
    String source = Syntax.getObjectName(syntax.source);
    String target = Syntax.getObjectName(syntax.target);
    return target.contains(".")
        ? target
        : source.substring(0, source.lastIndexOf('.') + 1) + target;
  }

  /** Returns the name by which other statements refer to what {@code syntax} creates. */
  public static String getCreatedName(CreateContext syntax) {
    return (syntax.GLOBAL() == null ? "" : "global_temp.") + Syntax.getObjectName(syntax.name());
  }

  /** Returns the table that {@code name} describes, if it has the form of a metadata table. */
  public static Optional<String> findMetadataSource(String name) {
    Matcher parts = METADATA_TABLE.matcher(name);
    return parts.matches() ? Optional.of(parts.group(1)) : Optional.empty();
  }

  public static boolean isFunctionName(String name) {
    return name.endsWith(FUNCTION_SUFFIX);
  }

  /**
   * Returns the lower-case name of the function of a call in an expression or in FROM, with any
   * schema.
   */
  public static String getFunctionName(ParserRuleContext call) {
    FunctionSchemaContext schema = call.getRuleContext(FunctionSchemaContext.class, 0);
    return (schema == null ? "" : Syntax.getLowerCaseIdentifier(schema.identifier()) + ".")
        + Syntax.getLowerCaseIdentifier(
            call instanceof FunctionCallContext scalar
                ? scalar.functionName()
                : ((FunctionTableContext) call).identifier());
  }

  /**
   * Returns the catalog names that the functions of {@code statement} would have if they were
   * stored.
   */
  public static Set<String> findFunctionNames(ParserRuleContext statement) {
    return Stream.concat(
            Syntax.findNodes(statement, FunctionCallContext.class).stream(),
            Syntax.findNodes(statement, FunctionTableContext.class).stream())
        .map(call -> getFunctionName(call) + FUNCTION_SUFFIX)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Removes the default schema from {@code name}, unless an object has exactly that name. */
  public static String resolveName(String name, Predicate<String> isExistingName) {
    String unqualifiedName = DEFAULT_SCHEMA.matcher(name).replaceFirst("");
    return unqualifiedName.equals(name) || isExistingName.test(name) ? name : unqualifiedName;
  }

  /** Returns the names of the catalog tables and views that {@code statement} reads. */
  public static Set<String> findReadNames(ParserRuleContext statement) {
    Stream<String> names =
        Syntax.findNodes(statement, NameContext.class).stream()
            .filter(name -> isTableReference(name) && findCommonTable(name).isEmpty())
            .map(name ->
                FileClauses.findPath(name)
                    .map(FileClauses::getLocationName)
                    .orElseGet(() -> Syntax.getObjectName(name)));
    Stream<FileClauses> paths =
        Stream.concat(
            Syntax.findNodes(statement, FunctionTableContext.class).stream()
                .flatMap(call -> FileClauses.findPath(call).stream()),
            statement instanceof CreateContext create && definesExternalTable(create)
                ? Stream.of(FileClauses.of(create))
                : Stream.empty());
    return Stream.concat(names, paths.map(FileClauses::getLocationName))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /**
   * Returns whether {@code syntax} gives a name to the files at a path. The catalog stores that as
   * a view.
   */
  public static boolean definesExternalTable(CreateContext syntax) {
    return !FileClauses.of(syntax).path().isEmpty();
  }

  /** Returns the unresolved name of the table or location that {@code statement} modifies. */
  public static String getModifiedName(ModificationContext statement) {
    return statement instanceof InsertDirectoryContext insert
        ? FileClauses.of(insert).getLocationName()
        : Syntax.getObjectName(getTargetName(statement));
  }

  /** Returns the innermost definition of {@code reference} that is visible at its position. */
  public static Optional<CommonTableContext> findCommonTable(NameContext reference) {
    String name = Syntax.getObjectName(reference);
    CommonTableContext enclosingDefinition = null;
    for (ParserRuleContext node = reference; node != null; node = node.getParent()) {
      if (node instanceof CommonTableContext definition) {
        enclosingDefinition = definition;
      } else if ((node instanceof QueryContext || node instanceof ModificationContext)
          && node.getChild(0) instanceof WithContext with) {
        for (CommonTableContext definition : with.commonTable()) {
          if (definition.equals(enclosingDefinition) && with.RECURSIVE() == null) {
            break;
          }
          if (Syntax.getLowerCaseIdentifier(definition.identifier()).equals(name)) {
            return Optional.of(definition);
          }
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the name of the table that {@code statement} modifies. */
  public static NameContext getTargetName(ModificationContext statement) {
    TargetTableContext target = statement.getRuleContext(TargetTableContext.class, 0);
    return target == null ? statement.getRuleContext(NameContext.class, 0) : target.name();
  }

  public static boolean containsReference(ParserRuleContext syntax, CommonTableContext definition) {
    return Syntax.findNodes(syntax, NameContext.class).stream()
        .anyMatch(name ->
            isTableReference(name) && findCommonTable(name).equals(Optional.of(definition)));
  }

  private static boolean isTableReference(NameContext name) {
    ParserRuleContext parent = name.getParent();
    return parent instanceof NamedTableContext
        || parent instanceof TableQueryContext
        || parent instanceof DescribeContext
        || parent instanceof LikeClauseContext
        || parent instanceof AddPartitionsContext
        || parent instanceof ShowTableContext;
  }
}

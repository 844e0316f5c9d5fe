package dev.waybill.storage.iceberg;

import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.metastore.Metastore;
import dev.waybill.storage.metastore.MetastoreTable;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.BaseMetastoreCatalog;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.util.LocationUtil;
import org.jspecify.annotations.Nullable;

/**
 * The Iceberg tables of a {@link Metastore}. A commit writes a metadata file, and replaces the
 * table's pointer to it if the entry has not changed.
 *
 * <p>A metastore has neither an atomic rename nor a conditional drop, so nothing could keep the
 * delayed request of a former leader from creating or dropping a table again. Both are refused.
 */
final class MetastoreCatalog extends BaseMetastoreCatalog {
  private static final Pattern FILE_NUMBER = Pattern.compile(".*/(\\d{1,9})-[^/]*");

  private final String name;
  private final Metastore metastore;

  MetastoreCatalog(String name, Metastore metastore) {
    this.name = name;
    this.metastore = metastore;
  }

  Metastore getMetastore() {
    return metastore;
  }

  private Optional<MetastoreTable> findEntry(TableIdentifier table) {
    return isValidIdentifier(table)
        ? metastore.findTable(table.namespace().level(0), table.name())
        : Optional.empty();
  }

  /** Returns the tables of any format. The empty {@code namespace} stands for all. */
  @Override
  public List<TableIdentifier> listTables(Namespace namespace) {
    return (namespace.isEmpty() ? metastore.listDatabases() : List.of(namespace.toString()))
        .stream()
            .flatMap(database ->
                metastore.listTables(database).stream()
                    .map(table -> TableIdentifier.of(database, table)))
            .toList();
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public boolean dropTable(TableIdentifier table, boolean purge) {
    throw new UnsupportedOperationException("A metastore has no conditional drop");
  }

  @Override
  public void renameTable(TableIdentifier from, TableIdentifier to) {
    throw new UnsupportedOperationException("A metastore has no atomic rename");
  }

  @Override
  protected String defaultWarehouseLocation(TableIdentifier table) {
    throw new UnsupportedOperationException("A metastore has no staged creation");
  }

  @Override
  protected boolean isValidIdentifier(TableIdentifier table) {
    return table.namespace().length() == 1;
  }

  @Override
  protected TableOperations newTableOps(TableIdentifier table) {
    return new Operations(table);
  }

  /** The library's base class would delete old metadata files without the ownership check. */
  private final class Operations implements TableOperations {
    private final TableIdentifier identifier;
    private Optional<MetastoreTable> entry = Optional.empty();
    private @Nullable TableMetadata metadata;

    Operations(TableIdentifier identifier) {
      this.identifier = identifier;
      refresh();
    }

    @Override
    public @Nullable TableMetadata current() {
      return metadata;
    }

    @Override
    public @Nullable TableMetadata refresh() {
      entry = findEntry(identifier);
      metadata =
          entry
              .flatMap(MetastoreTable::findIcebergMetadata)
              .map(IcebergSnapshots::readMetadata)
              .orElse(null);
      return metadata;
    }

    @Override
    public void commit(TableMetadata base, TableMetadata updated) {
      Matcher number = FILE_NUMBER.matcher(base.metadataFileLocation());
      String location =
          metadataFileLocation(
              String.format(
                  Locale.ROOT,
                  "%05d-%s.metadata.json",
                  number.matches() ? Integer.parseInt(number.group(1)) + 1 : 0,
                  UUID.randomUUID()));
      TableMetadataParser.write(updated, io().newOutputFile(location));
      Map<String, String> parameters = new HashMap<>(entry.orElseThrow().parameters());
      parameters.put(MetastoreTable.METADATA_LOCATION, location);
      parameters.put("previous_metadata_location", base.metadataFileLocation());
      try {
        if (!metastore.replaceParameters(entry.orElseThrow(), parameters)) {
          throw new CommitFailedException("Another writer has changed %s", identifier);
        }
      } catch (WaybillException e) {
        // Only these classes state that the request was not applied.
        throw switch (e.getCode()) {
          case PERMISSION_DENIED -> new ForbiddenException("%s", e.getMessage());
          case INVALID_ARGUMENT -> new BadRequestException("%s", e.getMessage());
          default -> e;
        };
      }
      metadata = updated;
    }

    @Override
    public FileIO io() {
      return new ObjectStoreFileIo();
    }

    @Override
    public String metadataFileLocation(String fileName) {
      TableMetadata table = Objects.requireNonNull(metadata);
      String directory =
          table.property(
              TableProperties.WRITE_METADATA_LOCATION,
              LocationUtil.stripTrailingSlash(table.location()) + "/metadata");
      return LocationUtil.stripTrailingSlash(directory) + "/" + fileName;
    }

    @Override
    public LocationProvider locationProvider() {
      TableMetadata table = Objects.requireNonNull(metadata);
      return LocationProviders.locationsFor(table.location(), table.properties());
    }
  }
}

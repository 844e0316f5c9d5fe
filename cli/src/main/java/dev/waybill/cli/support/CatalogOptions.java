package dev.waybill.cli.support;

import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.iceberg.IcebergCatalogs;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The catalogs of a cluster or a command. */
public final class CatalogOptions {
  @Option(
      names = "--catalog",
      paramLabel = "NAME=URL",
      description =
          "Adds an Iceberg REST catalog, glue://REGION or the Hive Metastore thrift://HOST:PORT, whose tables are NAME.NAMESPACE.TABLE")
  Map<String, String> urlsByName = new LinkedHashMap<>();

  public Map<String, String> getUrls() {
    try {
      IcebergCatalogs.validateCatalogs(urlsByName);
    } catch (WaybillException e) {
      throw new UsageException(e.getMessage());
    }
    return urlsByName;
  }
}

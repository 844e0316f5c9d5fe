package dev.waybill.cli.access;

import dev.waybill.cli.session.RunningClusterOptions;
import dev.waybill.cli.support.Converters;
import dev.waybill.cli.support.ListPrinter;
import dev.waybill.coordinator.access.AuditEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code waybill audit}. */
@Command(name = "audit", description = "Prints the audit log, newest first.")
public final class AuditCommand implements Runnable {
  @Mixin RunningClusterOptions cluster = new RunningClusterOptions();

  @Option(names = "--user", paramLabel = "NAME", description = "Only the events of this user")
  @Nullable String userName;

  @Option(
      names = "--table",
      paramLabel = "NAME",
      description = "Only the events that read or change this table or view")
  @Nullable String tableName;

  @Option(
      names = "--limit",
      paramLabel = "N",
      converter = Converters.PositiveInteger.class,
      description = "The number of events (default: ${DEFAULT-VALUE})")
  int limit = 100;

  @Option(names = "--json", description = "Prints JSON")
  boolean isJson;

  @Override
  public void run() {
    List<AuditEvent> events =
        cluster
            .createClient()
            .getAccess()
            .streamAuditEvents()
            .filter(this::isSelected)
            .limit(limit)
            .toList();
    ListPrinter.printList(
        events,
        isJson,
        List.of("time", "user", "action", "target", "outcome", "query_id", "detail"),
        event ->
            List.of(
                event.time(),
                event.principal(),
                event.action(),
                event.target().isEmpty() ? String.join(", ", event.readNames()) : event.target(),
                event.outcome(),
                event.queryId(),
                "%.80s".formatted(event.detail().replaceAll("\\s+", " "))));
  }

  private boolean isSelected(AuditEvent event) {
    return (userName == null
            || userName.equals(event.principal().name())
            || userName.equals(event.principal().getUserName()))
        && (tableName == null || event.mayConcernTable(tableName));
  }
}

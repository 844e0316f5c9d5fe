package dev.waybill.connect;

import dev.waybill.common.id.Principal;
import dev.waybill.connect.session.StatementRunner;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The operations that this coordinator is running, so that a client can interrupt them. After a
 * failover a client repeats its operation, which registers it here again. Thread-safe.
 */
final class RunningOperations {
  record Operation(
      Principal principal, String sessionId, List<String> tags, StatementRunner runner) {}

  private final Set<Operation> operations = ConcurrentHashMap.newKeySet();

  void runOperation(Operation operation, Runnable action) {
    operations.add(operation);
    try {
      action.run();
    } finally {
      operations.remove(operation);
    }
  }

  /** Cancels the selected operations of a session, and returns their ids. */
  List<String> cancelOperations(
      Principal principal, String sessionId, Predicate<Operation> isSelected) {
    List<Operation> selected =
        Lists.filter(
            operations,
            operation ->
                operation.principal().equals(principal)
                    && operation.sessionId().equals(sessionId)
                    && isSelected.test(operation));
    selected.forEach(operation -> operation.runner().cancel());
    return selected.stream()
        .map(operation -> operation.runner().getOperationId())
        .distinct()
        .toList();
  }
}

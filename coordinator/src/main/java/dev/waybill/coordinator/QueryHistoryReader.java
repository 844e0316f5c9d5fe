package dev.waybill.coordinator;

import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.access.AuditEvent;
import dev.waybill.coordinator.access.Rights;
import dev.waybill.coordinator.query.QueryPage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Pages through the finished queries that a principal may see. The audit log is their index. */
record QueryHistoryReader(LeaderCalls leader, AccessService access) {
  private static final int PAGE_SIZE = 100;

  /** Bounds the time of a request by a user who owns few of the queries, or of a rare search. */
  private static final int MAX_AUDIT_PAGE_COUNT = 32;

  QueryPage readPage(long endSequence, String searchText) {
    Rights rights = access.getRights();
    List<QueryId> queryIds = new ArrayList<>();
    long cursor = endSequence;
    for (int pageCount = 0;
        pageCount < MAX_AUDIT_PAGE_COUNT && cursor > 0 && queryIds.size() < PAGE_SIZE;
        pageCount++) {
      Iterator<AuditEvent> events = access.readAuditEvents(cursor).iterator();
      cursor = 0;
      while (events.hasNext() && queryIds.size() < PAGE_SIZE) {
        AuditEvent event = events.next();
        cursor = event.sequence();
        if (!event.queryId().isEmpty()
            && rights.controlsWorkOf(event.principal())
            && event.containsText(searchText)) {
          queryIds.add(new QueryId(event.queryId()));
        }
      }
    }
    return new QueryPage(
        leader.awaitCall(
            scheduler -> scheduler.getClientRequests().describeFinishedQueries(queryIds)),
        cursor > 0 ? cursor : null);
  }
}

package dev.waybill.connect;

import dev.waybill.common.id.Principal;
import dev.waybill.coordinator.StatementService;

/** An authenticated client, and the service that enforces its rights. */
record Caller(Principal principal, StatementService service) {}

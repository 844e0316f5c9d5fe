package dev.waybill.coordinator.query;

import dev.waybill.common.error.ErrorCode;

/** Why a query failed or was canceled. */
public record QueryError(ErrorCode code, String message) {}

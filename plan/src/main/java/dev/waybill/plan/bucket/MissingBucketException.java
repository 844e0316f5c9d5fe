package dev.waybill.plan.bucket;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.util.List;

/** A task could neither open nor copy some cache entries of its buckets. */
public final class MissingBucketException extends WaybillException {
  private static final long serialVersionUID = 1;

  private final transient List<String> groupKeys;

  public MissingBucketException(String message, List<String> groupKeys) {
    super(ErrorCode.BUCKET_LOST, message);
    this.groupKeys = groupKeys;
  }

  /** Returns the {@link BucketLayout#getGroupKey} of each group with a missing or damaged entry. */
  public List<String> getGroupKeys() {
    return groupKeys;
  }
}

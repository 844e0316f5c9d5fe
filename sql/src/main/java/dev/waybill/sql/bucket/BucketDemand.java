package dev.waybill.sql.bucket;

import dev.waybill.common.type.Field;
import dev.waybill.plan.estimate.ColumnEstimate;
import java.util.List;
import java.util.Map;

/**
 * A scan whose rows a query shuffles, and need not shuffle if it reads buckets.
 *
 * @param candidateKeys the keys by which buckets would serve the query
 * @param estimates the estimate of each column of {@code request} in the whole table
 * @param saving the cost that reading buckets avoids
 */
public record BucketDemand(
    ScanRequest request,
    List<List<Field>> candidateKeys,
    Map<Field, ColumnEstimate> estimates,
    double saving) {
  public boolean isServedBy(BucketOffer offer) {
    return candidateKeys.contains(offer.layout().getKeys()) && offer.canServe(request);
  }
}

-- Mixing two attempts that number tied rows differently would change the counts and sums.
SELECT row_rank % 50000 AS bucket, count(DISTINCT shipment_id) AS shipment_count, sum(shipment_id) AS id_sum
FROM (SELECT shipment_id,
             row_number() OVER (PARTITION BY origin_facility_id ORDER BY service_level) AS row_rank
      FROM shipments) ranked
GROUP BY 1

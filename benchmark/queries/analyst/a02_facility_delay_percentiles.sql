SELECT facility_id, count(*) AS event_count,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY delay_minutes) AS p50_delay,
       percentile_cont(0.95) WITHIN GROUP (ORDER BY delay_minutes) AS p95_delay
FROM shipment_events
GROUP BY facility_id

SELECT count(*) AS event_count
FROM (
  SELECT delay_minutes, avg(delay_minutes) OVER (PARTITION BY facility_id) AS mean_delay
  FROM shipment_events) compared
WHERE delay_minutes > mean_delay

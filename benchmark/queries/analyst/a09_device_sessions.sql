SELECT count(*) AS session_count
FROM (
  SELECT event_time - lag(event_time) OVER (PARTITION BY device_id ORDER BY event_time) AS idle_time
  FROM shipment_events) gaps
WHERE idle_time > INTERVAL '1 day'

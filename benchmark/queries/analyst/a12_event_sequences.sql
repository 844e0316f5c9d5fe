SELECT count(DISTINCT event_sequence) AS sequence_count
FROM (
  SELECT string_agg(event_type, '>' ORDER BY event_time, event_id) AS event_sequence
  FROM shipment_events
  WHERE shipment_id % 4 = 1
  GROUP BY shipment_id) sequences

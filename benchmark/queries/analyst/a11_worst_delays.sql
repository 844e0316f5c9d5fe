SELECT *
FROM (
  SELECT facility_id, event_id, device_id,
         row_number() OVER (PARTITION BY facility_id ORDER BY delay_minutes DESC, event_id) AS delay_rank
  FROM shipment_events) ranked
WHERE delay_rank <= 3

SELECT facility_id, first(event_type ORDER BY event_time, event_id) AS first_event_type,
       last(delay_minutes ORDER BY event_id) AS last_delay
FROM shipment_events
GROUP BY facility_id

SELECT event_id, event_type FROM shipment_events ORDER BY event_type LIMIT 500

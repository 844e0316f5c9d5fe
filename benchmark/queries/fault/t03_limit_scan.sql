SELECT event_id FROM shipment_events WHERE delay_minutes > 2000 LIMIT 3000

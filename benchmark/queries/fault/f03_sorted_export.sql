SELECT delay_minutes, event_id FROM shipment_events WHERE event_type = 'EXCEPTION'
ORDER BY delay_minutes DESC, event_id

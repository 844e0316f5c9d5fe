SELECT facility_id, any_value(device_id) AS device_id, string_agg(note, ',') AS notes
FROM shipment_events WHERE delay_minutes > 1500
GROUP BY facility_id

SELECT device_id, min(event_type) AS min_event_type, max(note) AS max_note,
       arg_max(facility_id, event_id) AS last_facility_id
FROM shipment_events
GROUP BY device_id

SELECT facility_id, count(DISTINCT shipment_id) AS shipment_count,
       count(DISTINCT device_id) AS device_count, sum(delay_minutes) AS delay_minutes
FROM shipment_events
GROUP BY facility_id

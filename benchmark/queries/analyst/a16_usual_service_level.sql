SELECT origin_facility_id, mode() WITHIN GROUP (ORDER BY service_level) AS service_level
FROM shipments
GROUP BY origin_facility_id

SELECT event_count, count(*) AS shipment_count, sum(delay_minutes) AS delay_minutes,
       sum(facility_count) AS facility_count
FROM (SELECT count(*) AS event_count, sum(delay_minutes) AS delay_minutes,
             count(DISTINCT facility_id) AS facility_count
      FROM shipment_events GROUP BY shipment_id) per_shipment
GROUP BY event_count

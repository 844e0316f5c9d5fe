SELECT l.charge_type, count(*) AS line_count, sum(limited.event_id) AS id_sum
FROM (SELECT e.event_id, s.shipment_id
      FROM shipment_events e JOIN shipments s ON s.shipment_id = e.shipment_id LIMIT 20000) limited
JOIN invoice_lines l ON l.shipment_id = limited.shipment_id
GROUP BY l.charge_type

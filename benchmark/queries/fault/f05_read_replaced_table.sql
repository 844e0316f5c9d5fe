SELECT s.service_level, c.line_count, count(*) AS shipment_count, sum(c.amount) AS amount
FROM shipment_charges c JOIN shipments s ON s.shipment_id = c.shipment_id
GROUP BY s.service_level, c.line_count

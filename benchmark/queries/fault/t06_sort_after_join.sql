-- Recomputed range boundaries must equal those that finished tasks have used.
SELECT s.carrier_id, s.service_level, l.invoice_line_id
FROM invoice_lines l JOIN shipments s ON s.shipment_id = l.shipment_id
WHERE l.charge_type = 'FUEL'
ORDER BY s.carrier_id, s.service_level

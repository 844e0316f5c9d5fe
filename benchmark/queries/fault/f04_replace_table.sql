CREATE OR REPLACE TABLE shipment_charges AS
SELECT shipment_id, count(*) AS line_count, sum(amount) AS amount FROM invoice_lines GROUP BY shipment_id

SELECT avg(median_amount) AS mean_median_amount
FROM (SELECT shipment_id, median(amount) AS median_amount FROM invoice_lines GROUP BY shipment_id) medians

SELECT decile, sum(declared_value) AS declared_value
FROM (SELECT declared_value, ntile(10) OVER (ORDER BY weight_kg, shipment_id) AS decile FROM shipments) deciles
GROUP BY decile

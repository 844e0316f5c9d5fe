SELECT service_level, median(weight_kg) AS median_weight, quantile_cont(weight_kg, 0.9) AS p90_weight,
       quantile_disc(declared_value, 0.99) AS p99_value
FROM shipments
GROUP BY service_level

SELECT median(delay_minutes) AS median_delay, quantile_cont(temperature_c, 0.99) AS p99_temperature
FROM shipment_events

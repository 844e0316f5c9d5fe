SELECT facility_id, event_type, avg(temperature_c) AS mean_temperature,
       stddev(temperature_c) AS temperature_deviation, corr(temperature_c, delay_minutes) AS delay_correlation,
       count(*) FILTER (WHERE delay_minutes > 100) AS late_count
FROM shipment_events
GROUP BY facility_id, event_type

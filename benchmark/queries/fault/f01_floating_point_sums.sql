SELECT s.carrier_id, sum(e.temperature_c * s.weight_kg) AS weighted_sum, avg(s.weight_kg) AS mean_weight,
       stddev(e.temperature_c) AS temperature_deviation
FROM shipment_events e JOIN shipments s ON s.shipment_id = e.shipment_id
GROUP BY s.carrier_id

SELECT decile, count(*) AS shipment_count, median(weight_kg) AS median_weight, sum(shipment_id) AS id_sum
FROM (SELECT shipment_id, weight_kg, ntile(10) OVER (ORDER BY declared_value, shipment_id) AS decile
      FROM shipments) ranked
GROUP BY decile

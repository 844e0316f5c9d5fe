SELECT sum(running_value) AS total_running_value, avg(moving_weight) AS mean_moving_weight
FROM (
  SELECT sum(declared_value) OVER bookings AS running_value,
         avg(weight_kg) OVER (bookings ROWS 6 PRECEDING) AS moving_weight
  FROM shipments
  WINDOW bookings AS (PARTITION BY customer_id ORDER BY booked_at, shipment_id)) running

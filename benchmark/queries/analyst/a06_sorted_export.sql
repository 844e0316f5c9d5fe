SELECT * FROM shipments ORDER BY tracking_number

SELECT label, amount, lag(small_key) OVER (PARTITION BY parent_id ORDER BY created_on, id) AS previous_key
FROM facts f
WHERE amount > (SELECT 0.5 * max(amount) FROM facts g WHERE g.small_key = f.small_key)
QUALIFY row_number() OVER (PARTITION BY parent_id ORDER BY id DESC) = 1
ORDER BY amount DESC, label
LIMIT 1000

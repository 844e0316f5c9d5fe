-- The queries of the audit. Waybill and DuckDB run the same text, with $P replaced by a number from 0 to 5.
-- `oracle` precedes an equivalent query for DuckDB, where it would otherwise take minutes.
-- `ordered` marks a total order, which is compared too.

-- name: order_totals
SELECT o.region, o.status, count(*), sum(e.amount), max(e.note)
FROM events e JOIN orders o USING (order_id) WHERE e.day >= $P GROUP BY ALL
-- name: orders_without_payment
SELECT region, count(*), sum(total) FROM orders o
WHERE NOT EXISTS (SELECT 1 FROM events e WHERE e.order_id = o.order_id AND kind = 'pay' AND e.day <> $P) GROUP BY ALL
-- name: events_without_order
SELECT e.day, o.status, count(*), sum(e.event_id)
FROM events e LEFT JOIN orders o ON e.order_id = o.order_id AND o.region > $P GROUP BY ALL
-- name: first_order_event
SELECT kind, count(*), sum(event_id) FROM (
  SELECT kind, event_id, row_number() OVER (PARTITION BY order_id ORDER BY event_time, event_id) AS n
  FROM events WHERE order_id IS NOT NULL AND day <> $P) WHERE n = 1 GROUP BY ALL
-- name: session_gaps
SELECT gap % 97, count(*), sum(amount), min(note) FROM (
  SELECT amount, note, event_id - lag(event_id) OVER (PARTITION BY session_code ORDER BY event_time, event_id) AS gap
  FROM events WHERE day >= $P) GROUP BY ALL
-- name: session_rows
SELECT session_code, count(*), count(DISTINCT kind), sum(amount), max(event_time) FROM events WHERE day <> $P GROUP BY ALL
-- name: device_histogram
SELECT n, count(*), sum(total), min(first_note) FROM (
  SELECT device_id, count(*) AS n, sum(amount) AS total, min(note) AS first_note FROM events WHERE day <> $P GROUP BY ALL)
GROUP BY ALL
-- name: device_pairs
SELECT a.day, count(*), sum(b.event_id - a.event_id)
FROM events a JOIN events b ON a.device_id = b.device_id AND a.event_time < b.event_time
WHERE a.kind = 'cart' AND b.kind = 'pay' AND a.day >= $P GROUP BY ALL
-- name: skewed_join
SELECT tier, kind, count(*), sum(amount), sum(event_id), max(account_name || note)
FROM events e LEFT JOIN accounts a USING (account_id) WHERE e.day <> $P GROUP BY ALL
-- name: skewed_full_join
SELECT tier, e.day, count(*), count(e.event_id), sum(a.account_id), sum(e.event_id)
FROM (FROM events WHERE day > $P) e FULL JOIN accounts a ON e.account_id = a.account_id GROUP BY ALL
-- name: skewed_in_both_inputs
SELECT o.status, e.kind, count(*), sum(e.event_id + o.order_id)
FROM events e JOIN orders o ON e.account_id = o.account_id
WHERE e.event_id % 4 = $P % 4 AND o.order_id % 2500 = $P GROUP BY ALL
-- name: skewed_running_total
SELECT event_id % 101, count(*), sum(running_total), sum(previous_id), sum(n) FROM (
  SELECT event_id, sum(amount) OVER w AS running_total, lag(event_id, 2) OVER w AS previous_id, row_number() OVER w AS n
  FROM events WHERE day <> $P WINDOW w AS (PARTITION BY account_id ORDER BY event_time, event_id)) GROUP BY ALL
-- name: global_window
SELECT event_id, rank() OVER (ORDER BY amount), ntile(10) OVER (ORDER BY amount, event_id),
  sum(amount) OVER (ORDER BY event_time, event_id ROWS BETWEEN 3 PRECEDING AND 2 FOLLOWING)
FROM events WHERE day BETWEEN $P AND $P + 2
-- name: quantiles
SELECT kind, quantile_disc(device_id, 0.9), count(DISTINCT session_code), count(DISTINCT account_id)
FROM events WHERE day >= $P GROUP BY ALL
-- name: sorted_rows ordered
SELECT note, event_id, kind, amount FROM events WHERE event_id % 6 = $P ORDER BY note DESC, event_id
-- name: wide_sort
SELECT n % 89, count(*), sum(event_id), min(padded_note) FROM (
  SELECT event_id, repeat(note, 12) AS padded_note,
    row_number() OVER (PARTITION BY day % 2 ORDER BY repeat(note, 12), event_id) AS n
  FROM events WHERE day BETWEEN $P AND $P + 7) GROUP BY ALL
-- name: duplicate_rows
SELECT kind, day FROM events WHERE event_id % 6 = $P EXCEPT ALL SELECT 'pay', day FROM orders
-- name: rollup_totals
SELECT region, tier, count(*), sum(total), count(DISTINCT o.account_id)
FROM orders o JOIN accounts a USING (account_id) WHERE o.day >= $P GROUP BY ROLLUP (region, tier)
-- name: top_sessions ordered
WITH totals AS (SELECT session_code, sum(amount) AS total FROM events WHERE day <> $P GROUP BY ALL)
SELECT session_code, total FROM totals WHERE total * 2 > (SELECT max(total) FROM totals)
ORDER BY total DESC, session_code LIMIT 5000
-- name: band_join
SELECT a.day, count(*), sum(b.event_id), sum(a.weight) FROM events a JOIN events b
ON a.account_id = b.account_id AND b.event_time BETWEEN a.event_time AND a.event_time + INTERVAL 20 SECONDS
WHERE a.kind = 'pay' AND b.kind = 'cart' AND a.day >= $P GROUP BY ALL
-- oracle
SELECT a.day, count(*), sum(b.event_id), sum(a.weight)
FROM (SELECT *, unnest([0, 1]) + epoch(event_time)::BIGINT // 20 AS bin FROM events WHERE kind = 'pay' AND day >= $P) a
JOIN events b ON a.account_id = b.account_id AND a.bin = epoch(b.event_time)::BIGINT // 20
WHERE b.kind = 'cart' AND date_diff('second', a.event_time, b.event_time) BETWEEN 0 AND 20 GROUP BY ALL
-- name: alternative_keys
SELECT region, count(*), sum(event_id) FROM events e JOIN orders o
ON e.order_id = o.order_id OR e.device_id = o.order_id * 1000003 WHERE e.day BETWEEN $P AND $P + 3 GROUP BY ALL
-- oracle
SELECT region, count(*), sum(event_id) FROM (
  SELECT event_id, unnest(list_distinct([order_id, device_id // 1000003])) AS order_id
  FROM events WHERE day BETWEEN $P AND $P + 3) JOIN orders USING (order_id) GROUP BY ALL
-- name: previous_payment
SELECT a.day, count(b.event_time), sum(date_diff('second', b.event_time, a.event_time))
FROM (FROM events WHERE kind = 'refund' AND day >= $P) a ASOF LEFT JOIN (FROM events WHERE kind = 'pay') b
ON a.account_id = b.account_id AND a.event_time >= b.event_time GROUP BY ALL
-- name: unknown_orders
SELECT day, order_id NOT IN (SELECT order_id FROM orders WHERE region > $P), count(*), sum(weight) FROM events GROUP BY ALL
-- name: large_limit
SELECT kind, count(*), sum(event_id) FROM (FROM events ORDER BY amount DESC, event_id LIMIT 200000 + $P) GROUP BY ALL
-- name: latest_events
SELECT account_id, list(event_id ORDER BY event_time DESC, event_id)[1:3], arg_max(note, event_id), sum(len(tags))
FROM events WHERE day <> $P GROUP BY ALL
-- name: deduplicated_events
SELECT status, count(*), sum(amount) FROM (
  SELECT event_id, order_id, amount FROM events WHERE day >= $P
  QUALIFY row_number() OVER (PARTITION BY event_id ORDER BY event_time) = 1) JOIN orders USING (order_id) GROUP BY ALL
-- name: session_tags
SELECT tag, n, count(*), sum(heaviest) FROM (
  SELECT session_code, tag, count(*) AS n, max(weight) AS heaviest
  FROM (SELECT session_code, weight, unnest(tags) AS tag FROM events WHERE day > $P) GROUP BY ALL) GROUP BY ALL
-- name: random_groups
SELECT sum(n), sum(id_sum) FROM (
  SELECT floor(random() * 100000) AS k, count(*) AS n, sum(event_id) AS id_sum FROM events WHERE day >= $P GROUP BY k)
-- name: account_frames
SELECT day, sum(recent_count), sum(next_weight), sum(share_rank) FROM (
  SELECT day, dense_rank() OVER (PARTITION BY account_id ORDER BY amount) AS share_rank,
    count(*) OVER (PARTITION BY account_id ORDER BY event_time RANGE INTERVAL 1 HOUR PRECEDING) AS recent_count,
    lead(weight IGNORE NULLS) OVER (PARTITION BY account_id ORDER BY event_id) AS next_weight
  FROM events WHERE day BETWEEN $P AND $P + 5) GROUP BY ALL
-- name: order_journeys
SELECT first_kind, last_kind, count(*), sum(kind_count), sum(previous_sum) FROM (
  SELECT order_id, arg_min(coalesce(kind, '?'), event_id) AS first_kind, arg_max(coalesce(kind, '?'), event_id) AS last_kind,
    count(DISTINCT kind) AS kind_count, sum(previous_weight) AS previous_sum
  FROM (SELECT *, lag(weight) OVER (PARTITION BY order_id ORDER BY event_time DESC, event_id) AS previous_weight
    FROM events WHERE kind IS DISTINCT FROM 'view' AND day <> $P) GROUP BY ALL) GROUP BY ALL
-- name: later_events
SELECT day, count(*), sum(event_id) FROM events a WHERE day > $P
AND EXISTS (SELECT 1 FROM events b WHERE b.session_code = a.session_code AND b.event_time > a.event_time AND b.weight > 400)
GROUP BY ALL
-- name: dominant_key_join
SELECT tier, kind, count(*), sum(amount), sum(event_id), max(account_name || note)
FROM events e JOIN accounts a USING (account_id) WHERE e.account_id = 7 OR e.event_id % 6 = $P GROUP BY ALL
-- name: dominant_key_outer_join
SELECT status, kind, count(*), sum(event_id), sum(total), min(note) FROM events e LEFT JOIN orders o
ON o.order_id = CASE WHEN e.event_id % 3 = $P % 3 THEN e.order_id ELSE $P END GROUP BY ALL
-- name: sparse_ranks
SELECT v % 103, count(*), sum(n) FROM (
  SELECT v, rank() OVER (PARTITION BY v % (300 + 100 * $P) ORDER BY v) AS n
  FROM (SELECT (event_id * 2 + i) * 2654435761 % 4294967291 * 1000003 AS v FROM events, range(2) r(i))) GROUP BY ALL
-- name: sparse_frequent_keys
SELECT v % 107, count(*), sum(n) FROM (
  SELECT v, rank() OVER (PARTITION BY CASE WHEN v % 3 = 0 THEN v % (301 + 100 * $P) ELSE 1000 * $P + day // 8 END ORDER BY v) AS n
  FROM (SELECT day, event_id * 2654435761 % 4294967291 * 1000003 AS v FROM events)) GROUP BY ALL
-- name: sparse_waiting_join
SELECT k % 109, count(*), sum(v % (n + 1009))
FROM (SELECT v, v % (300 + 100 * $P) AS k FROM (
  SELECT (event_id * 3 + i) * 2654435761 % 4294967291 * 1000003 AS v FROM events, range(3) r(i))) LEFT JOIN (
  SELECT previous_id % 1000 AS k, count(*) AS n FROM (
    SELECT lag(event_id) OVER (PARTITION BY n % 5003 ORDER BY event_id) AS previous_id FROM (
      SELECT event_id, event_id + row_number() OVER (PARTITION BY order_id ORDER BY event_id) AS n
      FROM events WHERE day = $P)) GROUP BY ALL) USING (k) GROUP BY ALL

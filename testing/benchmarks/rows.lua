-- A wrk script for GET or PATCH of generated rows. Arguments: METHOD ROW_COUNT.
-- Keys are log-uniform, which approximates Zipf. Every response must be a 200 with a row version,
-- and every row that a GET returns must have an address.
local threads = {}
local method, row_count, expected_text
wrong_count = 0 -- Global, for thread:get.

function setup(thread)
  table.insert(threads, thread)
  thread:set("seed", os.time() * 100 + #threads)
end

function init(arguments)
  method, row_count = arguments[1], tonumber(arguments[2])
  expected_text = method == "GET" and '"row":{"address":' or '{"version":'
  math.randomseed(seed)
end

function request()
  local index = math.floor(row_count ^ math.random()) - 1
  local path = string.format("/v1/tables/shipments/rows/shp-%012d?shape=v1&epoch=1", index)
  local body = method == "PATCH" and string.format('{"status":"s-%d"}', math.random(1e9)) or nil
  return wrk.format(method, path, nil, body)
end

function response(status, _, body)
  if status ~= 200 or not body:find(expected_text, 1, true) or not body:find('"version":[1-9]') then
    wrong_count = wrong_count + 1
  end
end

function done(summary, latency)
  local errors = summary.errors
  local failure_count = errors.connect + errors.read + errors.write + errors.timeout
  for _, thread in ipairs(threads) do
    failure_count = failure_count + thread:get("wrong_count")
  end
  print(string.format("%.0f/s, p99 %.1f ms, %d failed",
    summary.requests / summary.duration * 1e6, latency:percentile(99) / 1000, failure_count))
  os.exit(failure_count == 0 and 0 or 1)
end

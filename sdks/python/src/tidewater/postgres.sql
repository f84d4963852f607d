-- All that the Python and TypeScript SDKs say to PostgreSQL for a step. `sdks/postgres/README.md` gives the protocol.

-- name: create
DO $$ BEGIN
    -- A role that may not create tables gets past this, if a migration has run it.
    IF to_regclass('tidewater.steps') IS NOT NULL THEN RETURN; END IF;
    PERFORM pg_advisory_xact_lock(hashtext('tidewater.steps'));
    CREATE SCHEMA IF NOT EXISTS tidewater;
    CREATE TABLE IF NOT EXISTS tidewater.steps (
        key text COLLATE "C",
        run text COLLATE "C",
        step text NOT NULL,
        input text NOT NULL,
        outcome text NOT NULL,
        written_at timestamptz NOT NULL DEFAULT now(),
        PRIMARY KEY (key, run)
    );
    CREATE INDEX IF NOT EXISTS steps_by_age ON tidewater.steps (written_at);
    CREATE OR REPLACE VIEW tidewater.restore_list AS
        SELECT step, written_at,
            json_build_object('id', run, 'effect', step, 'key', key, 'input', input::json, 'identity', input::json) AS line
        FROM tidewater.steps WHERE outcome NOT LIKE '["failed"%';
END $$;

-- name: claim
INSERT INTO tidewater.steps (key, run, step, input, outcome)
VALUES ($1, $2, $3, $4, coalesce($5, '["unfinished"]'))
ON CONFLICT (key, run) DO NOTHING
-- A frozen worker would otherwise keep the key, and its other locks, until its connection ends.
RETURNING CASE WHEN current_setting('idle_in_transaction_session_timeout') = '0'
    THEN set_config('idle_in_transaction_session_timeout', '30s', true) END;

-- name: finish
-- It finds no row if the step's function has ended the transaction by itself.
UPDATE tidewater.steps SET outcome = $3 WHERE key = $1 AND run = $2 AND written_at = now();

-- name: read
SELECT outcome FROM tidewater.steps WHERE key = $1 AND run = $2;

-- name: forget
DELETE FROM tidewater.steps WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM tidewater.steps WHERE written_at < now() - $1::float8 * interval '1 millisecond' LIMIT 10000
));

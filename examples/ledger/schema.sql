CREATE TABLE IF NOT EXISTS accounts (
    name text PRIMARY KEY,
    cents integer NOT NULL CHECK (cents >= 0)
);

INSERT INTO accounts VALUES ('ada', 1000), ('bob', 0) ON CONFLICT DO NOTHING;

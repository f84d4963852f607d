CREATE TABLE IF NOT EXISTS reviews (
    number bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    idempotency_key text NOT NULL UNIQUE,
    product text NOT NULL,
    body text NOT NULL,
    score integer NOT NULL
);

CREATE TABLE IF NOT EXISTS ratings (
    product text PRIMARY KEY,
    reviews bigint NOT NULL,
    total_score bigint NOT NULL
);

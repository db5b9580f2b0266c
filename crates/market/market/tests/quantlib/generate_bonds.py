"""Print seeded bonds with QuantLib's accrued interest per 100 of face, as JSON lines."""

import json
import random
from typing import Any

import QuantLib as ql  # type: ignore[import-not-found, import-untyped, unused-ignore]

SEED = 1
BOND_COUNT = 3000
SHAPES = ("backward", "short_first", "long_first")
LAST_PERIODS = ("regular", "short", "long")
FIXED_DAY_COUNTERS = {
    "30/360-US": ql.Thirty360(ql.Thirty360.USA),
    "30E/360": ql.Thirty360(ql.Thirty360.European),
    "ACT/360": ql.Actual360(),
    "ACT/365F": ql.Actual365Fixed(),
}


def generate_bond(rng: random.Random, calendar: Any) -> dict[str, Any]:
    frequency, shape, uses_month_ends = rng.choice((1, 2, 4)), rng.choice(SHAPES), rng.random() < 0.3
    last_period = "regular" if shape == "backward" else rng.choice(LAST_PERIODS)
    # QuantLib derives a notional date from its neighbour, which loses day 29 or 30 after a February.
    anchor = ql.Date(rng.randint(1, 27), rng.randint(1, 12), rng.randint(2005, 2035))
    anchor = ql.Date.endOfMonth(anchor) if uses_month_ends else anchor

    def compute_regular_date(index: int) -> Any:
        return ql.NullCalendar().advance(
            anchor, index * 12 // frequency, ql.Months, ql.Unadjusted, uses_month_ends
        )

    def draw_date(start: Any, end: Any) -> Any:
        return start + rng.randint(1, end - start - 1)

    first_index, period_count = -2 if shape == "long_first" else -1, rng.randint(2, 20)
    issue_date = draw_date(compute_regular_date(first_index), compute_regular_date(first_index + 1))
    maturity_date = compute_regular_date(period_count)
    if last_period != "regular":
        # A maturity from day 28 on would mean that the coupons are not on month ends.
        candidates = (draw_date(maturity_date, compute_regular_date(period_count + 1)) for _ in range(100))
        maturity_date = next(date for date in candidates if date.dayOfMonth() < 28)
    first_date = ql.Date() if shape == "backward" else anchor
    penultimate_date = compute_regular_date(period_count - 1) if last_period == "long" else ql.Date()
    rule = ql.DateGeneration.Backward if shape == "backward" else ql.DateGeneration.Forward
    conventions = (ql.NullCalendar(), ql.Unadjusted, ql.Unadjusted, rule, uses_month_ends)
    tenor = ql.Period(12 // frequency, ql.Months)
    day_count = rng.choice(["ACT/ACT-ICMA"] * 4 + list(FIXED_DAY_COUNTERS))
    coupon_percent, ex_dividend_days = rng.randint(1, 96) / 8, rng.choice((0, 1, 3, 6, 7, 7, 10, 30))

    def create_schedule(start: Any) -> Any:
        return ql.Schedule(start, maturity_date, tenor, *conventions, first_date, penultimate_date)

    def create_bond(schedule: Any) -> Any:
        return ql.FixedRateBond(
            0,
            100.0,
            schedule,
            [coupon_percent / 100],
            FIXED_DAY_COUNTERS.get(day_count, ql.ActualActual(ql.ActualActual.ISMA, schedule)),
            paymentConvention=ql.Unadjusted,
            exCouponPeriod=ql.Period(ex_dividend_days, ql.Days),
            exCouponCalendar=calendar,
        )

    dates, accrued = list(create_schedule(issue_date)), {}
    for index in (0, rng.randrange(len(dates) - 1), len(dates) - 2):
        # With an irregular last period, QuantLib's ICMA amounts near maturity change if the first period
        # is long. No period depends on an earlier one, so the later periods come from the same bond with a
        # short first period.
        bond = create_bond(create_schedule(issue_date if index == 0 else max(issue_date, anchor - 40)))
        start, end = dates[index : index + 2]
        ex_date = calendar.advance(end, -ex_dividend_days, ql.Days)
        for date in (start, start + rng.randrange(end - start), ex_date - 1, ex_date, end - 1):
            if start <= date < end:
                accrued[date.ISO()] = bond.accruedAmount(date)
    return {
        "terms": {
            "coupon_percent": str(coupon_percent),
            "coupon_frequency": frequency,
            "day_count": day_count,
            "issue_date": issue_date.ISO(),
            "maturity_date": maturity_date.ISO(),
            "first_coupon_date": first_date.ISO() if first_date else None,
            "penultimate_coupon_date": penultimate_date.ISO() if penultimate_date else None,
            "ex_dividend_days": ex_dividend_days,
        },
        "accrued": accrued,
    }


def main() -> None:
    rng, calendar = random.Random(SEED), ql.UnitedKingdom()
    holidays = calendar.holidayList(ql.Date(1, 1, 2000), ql.Date(1, 1, 2060))
    print(json.dumps({"time_zone": "Europe/London", "holidays": [date.ISO() for date in holidays]}))
    for _ in range(BOND_COUNT):
        print(json.dumps(generate_bond(rng, calendar)))


if __name__ == "__main__":
    main()

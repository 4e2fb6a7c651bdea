/*
 * "Assumed sales" in settlement.md: one pool of one unit, whose origin and the home of a raise can
 * each be recovered, twice in all, and are settled without a file.
 *
 * The inherited log ends after any earlier step, also before an earlier settlement. Any free units
 * may be at surviving shards. Clients send every call again at any time.
 */
mtype = {
  correct,
  bug_overdue_hold_confirmed,
  bug_expired_hold_on_sale,
  bug_return_on_sale,
  bug_grant_number_ignored,
  bug_resent_raise_on_sale,
  bug_claim_numbered_again,
  bug_lost_claim_numbered,
  bug_pool_number_ignored,
  reach_sale_of_later_return,
  reach_sale_of_later_raise,
  reach_sale_of_raise_of_later_pool
};

#include "variant.h"

#define ORDERS 3
#define MAX_LOSSES 2
#define UNNAMED 7

/* States of an order. */
#define ABSENT 0
#define HELD 1
#define CONFIRMED 2
#define ENDED 3

/* A number is the recovery number of an assumed sale, or 0. */
typedef Origin {
  bool has_pool; bool has_mint;
  byte operator_units; byte sale_number; byte pool_number;
  byte record[ORDERS]; byte grant_number[ORDERS]
};
typedef Home { bool has_claim; byte claim_number };
Origin origin, inherited_origin;
Home home, inherited_home;
bool has_prefix;
byte free, recovery_count, home_incarnation;

/* What the clients know. Only order 0 is a hold, and only its own release makes an answer ENDED. */
byte answer[ORDERS];
bool is_overdue, is_raise_sent, is_raise_acknowledged;
byte named_incarnation = UNNAMED;

hidden byte i, unit_count, is_within_limit, is_unreached;

#define has_unit(state) (state == HELD || state == CONFIRMED)
#define is_later(number, mutant) (is(mutant) && number > 0 || number >= origin.sale_number)

inline copy_origin(to, from) {
  to.has_pool = from.has_pool; to.has_mint = from.has_mint; to.operator_units = from.operator_units;
  to.sale_number = from.sale_number; to.pool_number = from.pool_number;
  for (i : 0 .. ORDERS - 1) { to.record[i] = from.record[i]; to.grant_number[i] = from.grant_number[i] }
}

inline check_limit() {
  unit_count = 0;
  for (i : 0 .. ORDERS - 1) { unit_count = unit_count + (answer[i] == CONFIRMED || answer[i] == HELD && !is_overdue) }
  is_within_limit = unit_count <= 1 + is_raise_acknowledged; assert(is_within_limit)
}

inline serve_order(id) {
  if
  :: d_step { /* a grant, or the repeat of a lost one */
       origin.record[id] == ABSENT && free > 0 && (id > 0 || !is_overdue) && (id < 2 || answer[1] != ABSENT);
       free--; origin.record[id] = (id == 0 -> HELD : CONFIRMED); origin.grant_number[id] = origin.sale_number;
       answer[id] = (answer[id] == CONFIRMED -> CONFIRMED : origin.record[id]); check_limit()
     }
  :: d_step { /* a confirm, or its replay */
       id == 0 && (origin.record[id] == CONFIRMED || origin.record[id] == HELD && !is_overdue);
       origin.record[id] = CONFIRMED; answer[id] = (answer[id] == ENDED -> ENDED : CONFIRMED); check_limit()
     }
  :: d_step { /* a release or an expiry */
       origin.record[id] == CONFIRMED || origin.record[id] == HELD && is_overdue;
       answer[id] = (origin.record[id] == HELD -> answer[id] : ENDED); origin.record[id] = ENDED;
       if
       :: is_later(origin.grant_number[id], bug_grant_number_ignored) || is(bug_return_on_sale) ->
          free++; is_unreached = !(is(reach_sale_of_later_return) && origin.sale_number > 0); assert(is_unreached)
       :: else -> origin.operator_units++
       fi
     }
  fi
}

/* A home vouches for the time of a claim only if no earlier incarnation can have had it. */
inline claim_raise() {
  if
  :: !home.has_claim || is(bug_claim_numbered_again) ->
     home.claim_number = (home_incarnation == 0 || named_incarnation == home_incarnation || is(bug_lost_claim_numbered) -> recovery_count : 0)
  :: else
  fi;
  home.has_claim = true; is_raise_sent = true
}

inline mint_raise() {
  origin.has_mint = true; is_raise_acknowledged = true;
  if
  :: home.claim_number >= origin.sale_number || is_later(origin.pool_number, bug_pool_number_ignored) || is(bug_resent_raise_on_sale) ->
     free++;
     is_unreached = !(origin.sale_number > 0 && (is(reach_sale_of_later_raise) && origin.pool_number == 0 ||
                                                 is(reach_sale_of_raise_of_later_pool) && home.claim_number == 0));
     assert(is_unreached)
  :: else -> origin.operator_units++
  fi
}

/* The settlement imports the claim of each mint that the origin has, without a number. */
inline recover_home() {
  home_incarnation = recovery_count;
  home.has_claim = inherited_home.has_claim || origin.has_mint; home.claim_number = inherited_home.claim_number
}

/* A lost creation is imported, since the surviving shards know it. A deficit refuses the settlement. */
#define get_inherited_units \
  (has_unit(inherited_origin.record[0]) + has_unit(inherited_origin.record[1]) + has_unit(inherited_origin.record[2]) + inherited_origin.operator_units)
#define get_surplus (origin.has_pool + inherited_origin.has_mint - get_inherited_units - free)

inline recover_origin() {
  unit_count = get_surplus;
  inherited_origin.has_pool = origin.has_pool; copy_origin(origin, inherited_origin);
  origin.operator_units = origin.operator_units + unit_count; origin.sale_number = recovery_count;
  if
  :: origin.record[0] == HELD && (!is_overdue || is(bug_overdue_hold_confirmed)) -> origin.record[0] = CONFIRMED
  :: origin.record[0] == HELD && is_overdue && !is(bug_overdue_hold_confirmed) ->
     origin.record[0] = ENDED;
     if :: is(bug_expired_hold_on_sale) -> free++ :: else -> origin.operator_units++ fi
  :: else
  fi
}

active proctype run_cluster() {
  do
  :: d_step { !origin.has_pool; origin.has_pool = true; origin.pool_number = origin.sale_number; free++ }
  :: is_overdue = true
  :: serve_order(0)
  :: serve_order(1)
  :: serve_order(2)
  :: d_step { !is_raise_sent; named_incarnation = home_incarnation; claim_raise() }
  :: d_step { claim_raise() }
  :: d_step { home.has_claim && origin.has_pool && !origin.has_mint; mint_raise() }
  :: d_step { /* the end of the log that the next recoveries inherit */
       !has_prefix && recovery_count < MAX_LOSSES; has_prefix = true; copy_origin(inherited_origin, origin);
       inherited_home.has_claim = home.has_claim; inherited_home.claim_number = home.claim_number
     }
  :: atomic {
       recovery_count < MAX_LOSSES; recovery_count++; has_prefix = false;
       if
       :: d_step { recover_home() }
       :: do :: free > 0 -> free-- :: break od; /* those at the lost shard */
          get_surplus >= 0;
          d_step { recover_origin() };
          if :: d_step { recover_home() } :: skip fi
       fi
     }
  od
}

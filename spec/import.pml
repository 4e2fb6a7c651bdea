/*
 * The import of settlement.md, at one retired shard that owned two seats and one parking space.
 *
 * A cart holds all three units. It may be extended, confirmed, released in part, or expire one item
 * at a time, and two orders may buy its seats again. The parking pool may be deleted. The inherited
 * log ends after any step, and the shop's file has every acknowledged call, but no expiry.
 */
mtype = {
  correct,
  bug_release_imported_twice,
  bug_release_id_not_saved,
  bug_extension_ignored,
  bug_overdue_hold_kept,
  bug_returned_item_ignored,
  bug_deletion_ignored,
  reach_resale_after_lost_expiry
};

#include "variant.h"

#define SEATS 2

typedef Records {
  bool has_cart; bool is_confirmed; bool has_refund; bool is_parking_deleted;
  byte seats; byte parking; byte expires_at; byte order_count;
  byte parking_event_count /* the events that have returned the parking space */
};
Records retired, inherited;
byte now;
bool has_prefix;
hidden byte has_no_deficit, is_exact, is_unreached;

#define is_held(records) (records.has_cart && !records.is_confirmed && records.seats > 0)
#define is_open(records) (is_held(records) && now < records.expires_at)

inline grant_cart(records) {
  records.has_cart = true; records.seats = SEATS; records.parking = 1; records.expires_at = 1
}

inline return_parking(records) { records.parking_event_count = records.parking_event_count + records.parking; records.parking = 0 }

#define apply_if(condition, statement) if :: (condition) -> statement :: else fi

active proctype run_shard() {
  do
  :: now < 2 -> now++
  :: !retired.has_cart && now == 0 && !retired.is_parking_deleted -> grant_cart(retired)
  :: is_open(retired) -> retired.expires_at = 2
  :: is_open(retired) && !retired.is_parking_deleted -> retired.is_confirmed = true
  :: (is_open(retired) || retired.is_confirmed) && !retired.has_refund -> retired.has_refund = true; retired.seats--
  :: is_held(retired) && !is_open(retired) && retired.parking > 0 -> return_parking(retired)
  :: is_held(retired) && !is_open(retired) && retired.parking == 0 -> retired.seats = 0
  :: retired.has_cart && retired.seats + retired.order_count < SEATS -> retired.order_count++
  :: retired.is_parking_deleted = true
  :: !has_prefix ->
     has_prefix = true;
     inherited.has_cart = retired.has_cart; inherited.is_confirmed = retired.is_confirmed;
     inherited.has_refund = retired.has_refund; inherited.is_parking_deleted = retired.is_parking_deleted;
     inherited.seats = retired.seats; inherited.expires_at = retired.expires_at;
     inherited.order_count = retired.order_count; inherited.parking_event_count = retired.parking_event_count;
     /* Only the last item rewrites the cart's record. */
     inherited.parking = (is(bug_returned_item_ignored) -> retired.seats > 0 : retired.parking)
  :: break
  od;

  if :: retired.has_cart && !inherited.has_cart -> grant_cart(inherited) :: else fi;
  apply_if(!is(bug_extension_ignored), inherited.expires_at = retired.expires_at);
  inherited.is_confirmed = retired.is_confirmed;
  if
  :: retired.has_refund && inherited.seats > 0 && (!inherited.has_refund || is(bug_release_imported_twice)) ->
     inherited.seats--; inherited.has_refund = !is(bug_release_id_not_saved)
  :: else
  fi;
  inherited.order_count = retired.order_count;
  apply_if(!is(bug_deletion_ignored), inherited.is_parking_deleted = retired.is_parking_deleted);
  if
  :: is_held(inherited) && !is_open(inherited) && !is(bug_overdue_hold_kept) -> return_parking(inherited); inherited.seats = 0
  :: else
  fi;
  has_no_deficit = inherited.seats + inherited.order_count <= SEATS; assert(has_no_deficit);

  /* The shop repeats its refund after the activation. */
  apply_if(retired.has_refund && !inherited.has_refund && inherited.seats > 0, inherited.seats--);
  if :: is_held(retired) && !is_open(retired) -> return_parking(retired); retired.seats = 0 :: else fi;
  is_exact = inherited.seats == retired.seats && inherited.parking == retired.parking &&
    inherited.parking_event_count == retired.parking_event_count && inherited.is_parking_deleted == retired.is_parking_deleted;
  assert(is_exact);
  is_unreached = !(is(reach_resale_after_lost_expiry) && has_prefix && inherited.order_count == SEATS); assert(is_unreached)
}

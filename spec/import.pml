/*
 * The import of settlement.md, at one retired shard that owned two seats.
 *
 * A hold has both. It may be confirmed, refunded by one seat, or expire, and two other orders may buy the
 * returned seats. Any response can be lost. The shop then sends nothing more, and its row keeps the last
 * acknowledged state. The inherited log ends after any step, and a hold in it may expire in the other
 * history of a rollback. The settlement can be lost and repeated. Then the shop repeats its refund.
 *
 * Properties: no seat is sold twice; the refund runs once; a deficit always has a remedy.
 */
mtype = {
  correct,
  bug_version_ignored,
  bug_version_not_raised,
  bug_operation_id_not_saved,
  bug_unanswered_id_listed,
  bug_expiry_beats_line,
  bug_overdue_hold_kept,
  bug_deficit_ignored,
  reach_decided_refund,
  reach_record_newer_than_line
};

#include "variant.h"

#define SEATS 2
#define NONE 0
#define HELD 1
#define CONFIRMED 2
#define EXPIRED 3

/* has_refund is the saved result or the marker of a record, and the operation id of the line. */
typedef Order { byte version; byte state; byte seats; bool has_refund };
Order retired, record, line;
byte other_order_count, attempt;
bool is_overdue, has_prefix, is_waiting, has_sent_refund, has_decided_refund;

#define apply_if(condition, statement) if :: (condition) -> statement :: else fi
#define is_live(order) (order.state == CONFIRMED || order.state == HELD && !is_overdue)
#define has_deficit (record.seats + other_order_count > SEATS)

inline copy_order(target, source) {
  target.version = source.version; target.state = source.state; target.seats = source.seats; target.has_refund = source.has_refund
}

inline expire_hold(order) { order.state = EXPIRED; order.seats = 0; order.version++ }

inline refund_seat(order) { order.seats--; order.has_refund = true; apply_if(!is(bug_version_not_raised), order.version++) }

inline send_response() {
  if
  :: copy_order(line, retired)
  :: is_waiting = true
  fi
}

inline import_line() {
  if
  :: line.version > record.version || is(bug_version_ignored) && line.state != NONE ||
     record.state == EXPIRED && line.state == CONFIRMED && !is(bug_expiry_beats_line) ->
     record.version = (line.version > record.version -> line.version : record.version + 1);
     record.state = line.state; record.seats = line.seats
  :: else
  fi;
  apply_if(line.has_refund && !is(bug_operation_id_not_saved), record.has_refund = true);
  apply_if(record.state == HELD && is_overdue && !is(bug_overdue_hold_kept), expire_hold(record))
}

active proctype run_shard() {
  do
  :: is_overdue = true
  :: retired.state == NONE && !is_overdue -> retired.state = HELD; retired.seats = SEATS; retired.version = 1; send_response()
  :: !is_waiting && retired.state == HELD && !is_overdue -> retired.state = CONFIRMED; retired.version++; send_response()
  :: !is_waiting && is_live(retired) && !has_sent_refund ->
     has_sent_refund = true;
     if
     :: refund_seat(retired); send_response()
     :: is_waiting = true /* The request is lost. */
     fi
  :: retired.state == HELD && is_overdue -> expire_hold(retired)
  :: retired.state != NONE && retired.seats + other_order_count < SEATS -> other_order_count++
  :: !has_prefix -> has_prefix = true; copy_order(record, retired)
  :: break
  od;
  if
  :: record.state == HELD && is_overdue -> expire_hold(record)
  :: skip
  fi;
  apply_if(is(bug_unanswered_id_listed), line.has_refund = has_sent_refund);
  assert(!is(reach_record_newer_than_line) || record.version <= line.version);

  /* From here on, retired is the log that a second loss leaves. A dry run commits nothing. */
  copy_order(retired, record);
  for (attempt : 1 .. 3) {
    import_line();
    if
    :: has_deficit && !is(bug_deficit_ignored) ->
       assert(has_sent_refund && !line.has_refund);
       refund_seat(line); has_decided_refund = true; copy_order(record, retired)
    :: (!has_deficit || is(bug_deficit_ignored)) && attempt < 3 -> copy_order(record, retired)
    :: !has_deficit || is(bug_deficit_ignored) -> copy_order(retired, record)
    fi
  }
  assert(!has_deficit);

  apply_if(has_sent_refund && is_live(record) && !record.has_refund, refund_seat(record));
  assert(line.state != CONFIRMED || record.state == CONFIRMED);
  assert(!is_live(record) || record.seats == SEATS - has_sent_refund);
  assert(record.version >= line.version);
  assert(!is(reach_decided_refund) || !has_decided_refund)
}

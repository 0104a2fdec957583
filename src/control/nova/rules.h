// What the coordinator does next about one of Nova's migrations, as a pure function.
#pragma once

#include "nova/cloud.h"
#include "proto/nova.pb.h"

namespace gangway::control {

struct NovaFacts {
  bool is_withdrawn = false;
  bool may_be_on_its_way = false;     // Nova has not answered the request, and may yet act on it
  bool is_old = false;                // so that no message of Nova's about it is still queued
  bool is_conductor_overdue = false;  // if it has not yet given the migration to its source
  bool has_asked_to_finish = false;   // the destination
  bool has_tried_to_mend = false;     // which has had a while for that

  // From the source. Nothing if it is silent.
  std::optional<proto::NovaClaim::State> claim;
  bool is_bound = false;

  // From Nova.
  std::optional<nova::Server> server;  // nothing if it has been deleted
  std::optional<nova::Migration> migration;
  bool has_stranded_share = false;  // that has failed in the conductor, and still holds one

  // From the ledger, after those.
  bool is_source_off = false;
  bool is_moving = false;
  bool has_moved = false;

  bool may_run_although_deleted = false;  // from the host that has the guest
};

enum class NovaStep {
  kWait,
  kCancel,    // Nova has ended the migration, so no move may go on with it
  kRelease,   // the source's claim, which no migration will reach
  kFinish,    // have the destination do that
  kEndGuest,  // Nova tells nobody of a deletion while it takes the source for dead
  kClose,
};

NovaStep next_step(const proto::NovaMigration& record, const NovaFacts& facts);

// Why Nova would not migrate it, however long one waited. Empty if it may.
std::string why_nova_keeps(const std::optional<nova::Server>& server, const std::string& host);

}  // namespace gangway::control

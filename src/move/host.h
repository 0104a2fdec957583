#pragma once

#include "dedup/page_cache.h"
#include "dedup/sent_log.h"
#include "ledger/client/fenced_client.h"
#include "move/full_reads.h"
#include "move/last_rounds.h"
#include "move/late_pauses.h"
#include "transfer/page_sender.h"

namespace gangway::move {

// What all the moves of one host share. It outlives them.
struct Host {
  ledger::FencedLedgerClient& ledger;
  rack::Member& member;
  dedup::CacheBudget& cache_budget;
  dedup::SentLog sent_log{member};
  std::weak_ptr<transfer::SenderContext> sender_context;
  FullReads full_reads;
  LastRounds last_rounds;
  LatePauses late_pauses;
};

}  // namespace gangway::move

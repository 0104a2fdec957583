#pragma once

#include "dedup/sent_log.h"
#include "ledger/client/fenced_client.h"
#include "move/full_reads.h"
#include "move/last_rounds.h"
#include "transfer/page_sender.h"

namespace gangway::move {

// What all the moves of one host share. It outlives them.
struct Host {
  ledger::FencedLedgerClient& ledger;
  rack::Member& member;
  dedup::SentLog sent_log{member};
  std::weak_ptr<transfer::SenderContext> sender_context;
  FullReads full_reads;
  LastRounds last_rounds;
};

}  // namespace gangway::move

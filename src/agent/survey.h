#pragma once

#include "guest/local_guest.h"
#include "move/read_turn.h"
#include "proto/rack.pb.h"

namespace gangway::agent {

// Samples the pages of this host's guests. The coordinator places guests by these samples.
// `transaction` is how long the store usually takes to answer this host.
Task<proto::SurveyReply> survey(std::vector<std::shared_ptr<guest::LocalGuest>> local_guests,
                                proto::Survey request, move::ReadTurn& read_turn,
                                Duration transaction);

}  // namespace gangway::agent

#pragma once

#include "guest/local_guest.h"
#include "move/full_reads.h"
#include "proto/rack.pb.h"

namespace gangway::agent {

// Samples the pages of this host's guests. The coordinator places guests by these samples.
Task<proto::SurveyReply> survey(std::vector<std::shared_ptr<guest::LocalGuest>> local_guests,
                                proto::Survey request, move::FullReads& full_reads);

}  // namespace gangway::agent

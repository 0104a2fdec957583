#pragma once

#include "dedup/service.h"
#include "guest/local_guest.h"
#include "move/full_reads.h"
#include "proto/rack.pb.h"

namespace gangway::agent {

// Samples the pages of this host's guests. The coordinator places guests by these samples.
Task<proto::SurveyReply> survey(std::vector<std::shared_ptr<guest::LocalGuest>> local_guests,
                                proto::Survey request, move::FullReads& full_reads);
// Adds the wanted samples that the request's gang has staged on this host.
Task<> add_staged_samples(dedup::Service& dedup, const proto::Survey& request,
                          proto::SurveyReply& reply);

}  // namespace gangway::agent

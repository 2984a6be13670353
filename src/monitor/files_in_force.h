// Each machine has its own copy of the cluster file, and copying one is easily forgotten.
#pragma once

#include <string>
#include <vector>

#include "config/config.h"
#include "net/tls.h"
#include "proto/status.pb.h"

namespace headwater {

// A bit for each.
std::uint64_t RemovedRegions(const ClusterConfig& config);

proto::MachineFiles FilesOf(const ClusterConfig& config, const std::string& refused_change,
                            const CredentialHealth& credentials);
// A sentence for each trouble of that machine, or for how it differs from its head's `config`.
std::vector<std::string> FileWarnings(const ClusterConfig& config, std::size_t machine,
                                      const proto::MachineFiles& files);

// Warns at each hub that lacks a change which `config`, of a command's folder, or another hub has.
void NoteUncopied(const ClusterConfig& config, proto::Picture& picture);

}  // namespace headwater

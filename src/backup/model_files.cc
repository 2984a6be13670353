#include "backup/model_files.h"

#include <fmt/format.h>

#include "base/try.h"
#include "models/companion_files.h"

namespace headwater {
namespace {

bool IsMissing(const Result<std::string>& packed) {
  return !packed.ok() && packed.error().code == ErrorCode::kNotFound;
}

Result<std::string> AskModelFiles(HubChannel& hub) {
  proto::Question question;
  for (std::string packed;;) {
    question.set_model_files(packed.size());
    const auto answer = hub.Ask(question, proto::Answer::kModelFiles);
    HW_TRY(answer);
    if (answer->model_files().empty()) return packed;
    packed += answer->model_files();
  }
}

}  // namespace

Result<std::string> PackModelFiles(const Path& dir) {
  const Path folder = dir / kModelFilesFolder;
  HW_TRY(FileSystem::Real().List(folder));
  const Result<CompanionFiles> files = ReadCompanionFiles(folder);
  HW_TRY(files);
  proto::Backup packed;
  for (const auto& [name, content] : *files) {
    proto::Backup::File& file = *packed.add_model_files();
    file.set_name(name);
    file.set_content(TextOf(content));
  }
  return packed.SerializeAsString();
}

Status AddModelFiles(const ClusterFolder& cluster, HubChannel& hub, proto::Backup& record) {
  // Without first weights, they are an earlier run's.
  if (cluster.config.first_weights.empty()) return {};
  Result<std::string> packed = PackModelFiles(cluster.dir);
  if (IsMissing(packed)) packed = AskModelFiles(hub);
  record.set_lacks_model_files(IsMissing(packed));
  if (record.lacks_model_files()) return {};
  HW_TRY(packed);
  proto::Backup files;
  if (!files.ParseFromString(*packed)) return hub.Broken("malformed files of the model");
  record.mutable_model_files()->Swap(files.mutable_model_files());
  return {};
}

Status KeepModelFiles(const ClusterFolder& cluster, const proto::Backup& record,
                      const std::optional<ClusterFolder>& earlier) {
  if (cluster.config.first_weights.empty()) return {};
  Result<CompanionFiles> files = CompanionFiles();
  for (const proto::Backup::File& file : record.model_files())
    (*files)[file.name()] = CopyBytes(AsBytes(file.content()));
  const Path folder = cluster.dir / kModelFilesFolder;
  if (files->empty() && earlier && earlier->config.first_weights == cluster.config.first_weights &&
      Exists(earlier->dir / kModelFilesFolder)) {
    files = ReadCompanionFiles(earlier->dir / kModelFilesFolder);
    HW_TRY(files);
  } else if (record.lacks_model_files()) {
    fmt::print(
        "note: the backup lacks the model's configuration and tokenizer. If the run had any, copy "
        "its folder {} to {}\n",
        kModelFilesFolder, cluster.dir.string());
    return {};
  }
  HW_TRY(MakeFolders(FileSystem::Real(), folder));
  return AddCompanionFiles(*files, folder);
}

}  // namespace headwater

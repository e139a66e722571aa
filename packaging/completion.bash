source <(baton completion bash)

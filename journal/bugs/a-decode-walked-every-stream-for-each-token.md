# A decode walked every stream for each token
